# A factory's settings and clients did not apply to its transform

**Found by** the model that tested transforms. `numpy.seterr` was lost, so 100 failing rows were delivered. An `sqlite3`
connection made 100 good rows bad.

**Cause.** One thread called the factory, and another the transform.

**Fix.** A pool always has a thread of its own, and each thread calls the factories itself.

**Cost.** A thread switch per task, and a transform's memory and creation per thread. With `process_count=0`, the factory
no longer runs in the constructor's thread.

**Stored jobs.** 4c9f779 saved each step of an epoch in which 27 of 400 rows now have the other verdict. With either factory,
all 8 checkpoints resumed on two workers with each row delivered or listed once. With packing, 2 of 9 were refused, because
a partly delivered row now fails. They resumed exactly with a new `transform_version`, as the error advises.

**Test.** `test_the_settings_and_clients_of_a_factory_apply_to_its_transform` in `tests/transform/test_transform_threads.py`.
