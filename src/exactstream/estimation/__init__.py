"""Predicts a job's steps, memory and reads without running it."""

from exactstream.estimation.job_plan import JobPlan, compute_plan
from exactstream.estimation.request import PlanRequest

__all__ = ["JobPlan", "PlanRequest", "compute_plan"]
