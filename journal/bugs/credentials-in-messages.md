# Errors, `repr` and `plan` printed a URL's credentials

**Found by** the models that tested storage, reviewed the source and followed leads.

**Symptom.** The password and query of an HTTP URL appeared in errors about paths, in `repr(Source)` and in the report
of `plan`.

**Cause.** Each message had to redact its own arguments.

**Fix.** `ExactStreamError` redacts every message, including any query of an HTTP URL. The options' `repr` and `plan`
use the same function.

**Test.** `tests/storage/test_secrets.py`
