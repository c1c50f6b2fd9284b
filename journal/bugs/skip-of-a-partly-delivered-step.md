# A skip took the rows of a step that only some ranks had received

- **Found by:** the simulation, seeds 1000001470 and 1000011039.
- **Symptom:** one rank of a run read ahead to step 3, and another had ended before it. An earlier run with other settings may have
  trained step 3. A skip of that step silently withheld the later run's rows.
- **Cause:** `read_progress` took the furthest rank's step as proof of delivery, also beyond the run's `stop_step`.
- **Fix:** steps from `stop_step` on count as possibly delivered. If an earlier run gives them other rows, the skip is refused as
  ambiguous, and `--run-number` selects the run.
- **Test:** `test_skip_selects_the_run_of_a_partly_delivered_step`.
