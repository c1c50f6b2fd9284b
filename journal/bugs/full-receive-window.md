# A paused rank counted as exited after two minutes

**Found by** models acting as the testers for scale and commits. Probes of large rows, or 900 kB of metadata, filled a paused rank's
receive window, and the run ended with "exited without closing the loader".

**Cause.** `TCP_USER_TIMEOUT` also expires while the peer acknowledges every probe of a full window.

| Option | Result |
|---|---|
| Limit the unacknowledged bytes | Rejected by reasoning. It needs fragments and acknowledgements in the framing, and a guess at the peer's buffer. |
| Switch the option off while the window is full | Rejected by reasoning. A sender that is paused too cannot. |
| Read `TCP_INFO` every 5 s | Chosen. A peer is unreachable after 100 s without an acknowledgement, with two packets unanswered. |

**Cost.** One system call per connection every 5 s. A power loss behind a full window takes two more window probes to show, up to 4 minutes.
A kernel without these fields gives up after its own retransmission limit.

**Tests.** In `tests/coordination/test_unreachable_machines.py`, `test_paused_worker_with_a_full_receive_window_is_not_unreachable` and
`test_both_ranks_raise_when_their_network_is_down`.
