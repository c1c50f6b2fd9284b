# A machine's leader had a backlog of 128 under conda's Python

**Found by** the model that tested newer Python releases.

**Symptom.** A follower's request failed behind 1,500 abandoned ones.

**Cause.** `socket.SOMAXCONN` is the value of the headers with which Python was built.

**Fix.** The listener requests a larger backlog, which the kernel caps.

**Test.** tests/coordination/test_descriptor_limit.py::test_local_leader_answers_after_a_backlog_of_abandoned_requests
