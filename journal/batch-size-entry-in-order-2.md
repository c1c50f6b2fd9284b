# A future batch size changed the next steps of an old mixture

**Found by** earlier work on the project, and reproduced by a model acting as a tester.

**Symptom.** In a job that 503a2e6 started, an entry for step 100,000 changed the steps after the resume.

**Cause.** In order version 2, the mixture's period divides every scheduled batch size.

**Fix.** A resume is refused if a new future entry changes the period. Computing the period differently would change the
rows of existing jobs.

**Cost.** Such a job schedules multiples of its period, or changes the size at a resume.

**Test.** `tests/loader/test_schedule_limits.py::test_order_version_2_refuses_an_entry_that_changes_earlier_steps`
