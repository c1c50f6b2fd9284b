# Real tokens were removed as lit-gpt's padding

- **Found by:** It was a documented limit, which a model reproduced.
- **Symptom:** 299 of 300 equal tokens at the end of a series' first file were lost.
- **Cause:** Every file was trimmed, but only the last one is padded.
- **Fix:** A file whose successor exists is trimmed only for 256 or more `eos_token_id`, since an earlier run
  may have left that successor. `verify` follows the same rule.
- **Cost:** One read per file that ends in a run.
- **Test:** `tests/formats/tokens/test_writers.py`: `test_lit_gpt_file_with_a_successor_keeps_its_tokens`.
