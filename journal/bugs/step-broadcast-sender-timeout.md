# Megatron's reading process waited seven days for a paused receiver

- **Found by:** A model that followed a reviewer's lead.
- **Symptom:** With one data-parallel rank, no process timed out while a tensor-parallel peer was stopped.
- **Cause:** The sender shared the long timeout with which the receivers' threads wait through evaluations.
- **Fix:** The sender has the default process group's timeout.
- **Cost:** None.
- **Test:** `test_sender_raises_if_a_receiver_is_paused`.
