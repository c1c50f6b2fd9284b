# A large message on a slow link never arrived

**Found by** a model acting as the tester of the connection fixes. With 1 MB of metadata at 560 kbit/s, a worker had no outcome for a
saved checkpoint after 90 s. That rate is a worker's share of 570 Mbit/s in a job of 1,024.

**Cause.** Only a complete frame counted as an answer. After 12 s (20 s in 4c9f779), the worker opened a new connection, on which the transfer began again.

**Fix.** Every part of a frame extends the worker's deadline. This costs nothing.

A worker's own messages had the same limit: at 200 kbit/s, a report of 2,100 bad rows never arrived. The timeout is now at least a second per 10 kB of unacknowledged messages.
That holds only while the peer's kernel acknowledges data: a tester showed that a reset on rank 0's side otherwise ended the run.

**Test.** `tests/coordination/test_cut_connections.py::test_message_that_outlasts_the_answer_timeout_arrives`, and the test after it.
