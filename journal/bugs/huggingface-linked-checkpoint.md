# A fork deleted the original job's model through a link

- **Found by:** A model acting as the tester for leads.
- **Symptom:** The fork reached a step for which it had a link to the original's directory.
- **Cause:** The adapter resolved the path before it deleted it.
- **Fix:** Replacement and rotation rename the link itself.
- **Cost:** None.
- **Test:** `test_fork_replaces_and_rotates_only_its_links` in `tests/integrations/test_huggingface.py`.
