# `LoaderTrainer` raised for a padding microbatch of object detection

- **Found by:** A model that tested the trainers and stores.
- **Symptom:** `TypeError` at the first step at which a rank had no rows, in every run.
- **Cause:** The labels of the padding row were masked as a tensor, but were a list of dictionaries.
- **Fix:** Only tensors are masked. `Trainer` counts no other labels, so the loss is weighted by rows.
- **Cost:** None.
- **Test:** `test_padding_microbatch_with_labels_that_are_no_tensor`.
