# Ciphertext was delivered as tokens

- **Found by:** It was a limit in this journal, which a model reproduced.
- **Symptom:** An encrypted LitData chunk gave rows of base64 text.
- **Cause:** Chunks were recognized by their offset table, which encryption hides.
- **Fix:** A file with a chunk's name is refused if LitData's `index.json` lies beside it, and Fernet
  ciphertext under any name.
- **Cost:** One read per file with a chunk's name.
- **Test:** `tests/formats/tokens/test_writers.py`: `test_encrypted_litdata_chunk_is_refused`.
