# Distinct Megatron files were taken for a merge

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** Three files of padded samples with one long system prompt were refused, and the printed command left
  out two.
- **Cause:** A file counted as embedded in another if 4,096 bytes at both of its ends were equal.
- **Fix:** A match is confirmed on 64 KiB, and then on 4 MiB.
- **Cost:** Up to 8 MiB of reads for each file whose first or last 4,096 bytes match, and as much of the other
  file.
- **Test:** `tests/formats/tokens/test_writers.py`:
  `test_megatron_files_with_one_prompt_and_padding_are_not_merged`.
