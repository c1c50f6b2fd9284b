"""The step log: a durable record of a job's items and phases, written ahead of their delivery."""
