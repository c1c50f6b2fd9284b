"""The test harness behind the `consume`, `run`, `verify` and `demo` commands.

`launcher` starts workers. Each runs the loop in `consumer`, which waits at a `barrier` after every
step, injects `faults` and logs `events`. `verification` checks those logs against the data files.
The loader imports nothing from this package.
"""
