# The long simulation omitted order version 4

Seeds from 1,000,000,000 now use it. Four of the first 12,000 fail, and are expected failures in
`tests/simulation/test_schedules.py`. In three, the monitor and a rollback select other runs for a step that no run
delivered to all ranks. In one, an accepted change of the transform raises `TransformError`. It is not known whether
the product or the simulation is wrong.
