# `show --step` refused the last steps of a mixture of 503a2e6

**Found by** a model that ran random histories across releases. The message blamed the transform.

**Cause.** That release ended a mixture although a paused source had a later weight. Today's order applies that weight early, so the
replay filled the short last step and missed the checkpoint.

**Fix.** The replay up to such a checkpoint gives those later weights the value 0.

**Test.** `test_mixture_that_checkpoint_format_2_ended_before_a_later_weight` in `tests/cli/test_show_histories.py`. The stored job of
503a2e6 that showed the bug now gives its logged last step too.
