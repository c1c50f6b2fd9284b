# The command of a refusal lost rows

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** After an interrupted `zcat` of gzip parts, the printed `--exclude` command kept 600 of 1,600 rows.
  For two Hub uploads of two shards, it kept one shard of each, with 30 rows twice.
- **Cause:** Sizes were compared across compressions. The upload was chosen for each shard separately, by
  modification time.
- **Fix:** Neither answer is known at selection, so neither is guessed. Different formats get a command for each
  side. Uploads of several shards need `--paths-from`.
- **Cost:** The user decides which files are complete.
- **Test:** `tests/index/selection/test_selection.py`: `test_partial_copy_in_another_format_has_a_command_for_each_side`,
  `test_no_command_combines_the_shards_of_two_uploads`.
