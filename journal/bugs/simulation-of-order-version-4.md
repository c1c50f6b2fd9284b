# The long simulation omitted order version 4

Seeds from 1,000,000,000 now use it. Four of the first 12,000 failed, and are in `tests/simulation/test_schedules.py`.

- Two are [a skip of a step that only some ranks received](skip-of-a-partly-delivered-step.md).
- One is [a checksum that matched a shorter row](checksum-of-a-shorter-row.md).
- In seed 1000005887 the monitor was wrong. A live run stored a skip's resolution after a rollback had found it missing and had
  selected a run, and before a later read of the same rollback. The monitor judged by the last read. For an object that appears
  between two reads of one attempt, it now accepts the selection that follows from either.
