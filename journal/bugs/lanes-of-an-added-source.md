# A future batch size changed the first steps of an added source

**Found by** earlier work on the project, and reproduced by a model acting as a tester.

**Symptom.** A resume added a source that is read in place, and a batch size for step 100,000. The next steps differed
from those without that entry.

**Cause.** The source's lane count depended on every scheduled batch size.

**Fix.** In order version 4, it depends on the size at step 0 and on the sizes of the job's first run, which the phase
stores. Using the size at the resume would make it depend on the checkpoint, so a skip could not compare two runs by
their settings.

**Cost.** After a later schedule has raised the batch size, an added source can get fewer lanes. Existing jobs keep
their order.

**Test.** `tests/loader/test_order_version_4.py::test_future_batch_sizes_leave_the_lanes_of_an_added_source_unchanged`
