# A future batch size changed the next steps of an old mixture

**Found by** earlier work on the project, and reproduced by a model acting as a tester.

**Symptom.** In a job that 503a2e6 started, an entry for step 100,000 changed the steps after the resume.

**Cause.** In order version 2, the mixture's period divides every scheduled batch size.

**Fix.** A resume is refused if a new future entry changes the period. Computing the period differently would change the
rows of existing jobs.

**Cost.** Such a job schedules multiples of its period, or changes the size at a resume.

**Test.** `tests/loader/test_schedule_limits.py::test_order_version_2_refuses_an_entry_that_changes_earlier_steps`

**Weights.** An entry inside a round postpones that round's rebalance. In a packed mixture, an entry at one of 47 steps changed
earlier steps, and at none in order version 3. Whether a future round needs a rebalance depends on unread rows, so every new entry inside a round
is refused, unless the resume changes the earlier steps anyway. With `split_count` equal to the batch size, the default from 64 to 4,096, no
step is inside a round. Giving new entries the rule of version 3 was rejected: a rerun of steps that 0.2 delivered with such an entry would differ.
`test_a_new_weight_entry_changes_no_earlier_step_of_its_round` and `tests/order/test_future_entries.py` test it.
