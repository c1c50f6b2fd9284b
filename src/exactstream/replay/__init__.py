"""Recomputes which rows were in given steps, from the checkpoints around them.

One `Sequencer` owns all splits. By default it is fed row IDs from the index and the listed bad
rows, so no data file is read. The result is accepted only if continuing to the next checkpoint
reproduces that checkpoint's manifest.

A takedown erases a row's token count, so the packed items that follow it in its split, up to the
next checkpoint, get `candidate_row_ids` instead of their rows.
"""

from exactstream.replay.items import ReplayedStep
from exactstream.replay.replayer import StepReplayer

__all__ = ["ReplayedStep", "StepReplayer"]
