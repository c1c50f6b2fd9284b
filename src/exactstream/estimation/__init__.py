"""Predicts a job's steps, memory and reads without running it."""

from exactstream.estimation.job_plan import JobPlan, PlanRequest, compute_plan

__all__ = ["JobPlan", "PlanRequest", "compute_plan"]
