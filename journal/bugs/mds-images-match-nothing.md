# MDS rows with images matched nothing

**Found by.** A model that tested the operator's commands.

**Symptom.** Samples were copied with new IDs. 60 of 60 validation rows entered training, and an erased one was delivered.

**Cause.** A decoded image had no digest, so the row was hashed by its stored bytes alone.

**Fix.** The scan hashes an image column's stored bytes as one value, without Pillow.

**Test.** `test_erased_image_is_refused_with_another_id`.
