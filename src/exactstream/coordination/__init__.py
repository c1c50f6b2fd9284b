"""The protocol between workers and their coordinator.

`worker` and `coordinator` are state machines without I/O or clocks. `transport` runs them.
"""
