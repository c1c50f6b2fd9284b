# Open leads from the tests of the fixes

The models that tested the fixes since 4c9f779 left these leads. The other `leads-` files have the outcomes of those that were tried.

- **Transforms:** the inspection of collated results has not run with CUDA or pinned memory.
- **Tests:** the simulation accepts an ambiguous skip whenever any two runs differ, and rarely writes a fence request.
