"""Recomputes which rows were in given steps, from the checkpoints around them.

One `Sequencer` owns all splits. By default it is fed row IDs from the index and the listed bad
rows, so no data file is read. The result is accepted only if continuing to the next checkpoint
reproduces that checkpoint's manifest.
"""

from exactstream.replay.items import ReplayedStep
from exactstream.replay.replayer import StepReplayer

__all__ = ["ReplayedStep", "StepReplayer"]
