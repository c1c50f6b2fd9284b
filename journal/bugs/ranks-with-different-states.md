# Ranks that loaded different states failed only after `join_seconds`

**Found by** the model that followed the leads on checkpoints.

**Symptom.** One rank loaded the latest state, and another an earlier one. The latter waited 15 minutes.

**Cause.** The latest state continues the constructor's run, and any other starts a second run, which the first rank never joined.

**Fix.** A rank votes before it leaves a started run, and waits for the other votes. Once a rank without a vote has taken a batch,
all raise. Comparing the calls instead would refuse ranks that load the latest state first and an earlier one next. A `read_only` run
needs only rank 0's vote, because it starts without the others. If that vote is the only one, the others raise "rank 0 closed", and rank 0 waits as for any rank that never starts.

**Cost.** One round trip to the coordinator, for a state that is not the latest.

**Tests.** The two `test_*_before_join_seconds` in `tests/checkpoint/test_checkpoint_leads.py`.

**Still open.** That wait of a `read_only` rank 0 lasts `peer_seconds`. Requiring all votes there too was tried. A valid program whose ranks load one
state in turn then failed after `join_seconds`. When rank 0 votes, nothing tells that program from one whose other ranks will load no state.
The expected failure is `test_read_only_rank_0_with_another_state_fails_before_peer_seconds`.
