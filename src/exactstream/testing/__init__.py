"""The test harness behind the `consume`, `run` and `demo` commands.

`launcher` starts workers. Each runs the loop in `consumer`, which waits at a `barrier` after every
step, injects `faults` and logs `events`. `exactstream.verification` checks those logs.
The loader imports nothing from this package.
"""
