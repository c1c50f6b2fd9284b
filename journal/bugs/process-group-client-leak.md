# Closed loaders kept their connections to the process group's store

**Found by** a model that tested the core.

**Symptom.** With `gc.disable()`, 16 ranks and a new loader for each validation, rank 0 ran out of descriptors after about 85 loaders.

**Cause.** Each run clones the store's client, and a closed run is in a reference cycle.

**Fix.** Closing the run releases the client.

**Test.** `tests/coordination/test_process_group_faults.py::test_closed_loader_releases_its_store_client`
