# The first `scripts/test` could abort after installing MinIO

- **Found by:** A model that set up a clean clone on a loaded machine.
- **Symptom:** `install_minio.py` ended with SIGABRT in four of nine runs, although the server was installed.
- **Cause:** The abort came during the interpreter's finalization, without a Python frame. A native thread of rattler probably still asks for the GIL then.
- **Fix:** The script exits without finalization.
- **Test:** `tests/docs/test_setup.py` injects a failure at exit.
