"""Runs a worker's `Prefetcher` in a child process, so that it never takes the trainer's GIL.

The trainer's side is `launcher`, `handle`, `replicas`, `client` and `step_queue`. The child's side
is `child` and `server`.
"""
