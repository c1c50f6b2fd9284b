# Errors redacted ordinary paths

**Found by** the model that tested the storage fixes.

**Symptom.** The error for a changed `has_secret=false/1.jsonl` recommended
`excluded_paths=['has_secret=<redacted>']`. This came with [redacting every message](credentials-in-messages.md), and
was never released.

**Cause.** The patterns for other libraries' exceptions were applied to the library's own messages, which quote paths.

**Fix.** In those messages, parameter names count only after `?` or `;`. User information, HTTP queries and join
tokens are redacted as before. This has no cost.

**Test.** `tests/storage/test_secrets.py::test_errors_keep_paths_that_resemble_parameters`
