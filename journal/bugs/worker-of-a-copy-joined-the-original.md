# A worker on a copied location joined the original's launch

**Found by** the model that fixed [launches on a copy](copy-of-a-live-location.md). A location was copied while its launch waited for
workers. A worker of a job on the copy joined that launch, whose checkpoints then counted the other job's rows.

**Cause.** The copy holds the original's address and token, and a worker needed nothing else.

**Fix.** A worker that takes its address from the checkpoint location first asks for a marker. Rank 0 writes an empty object after that
request, so no earlier copy has it. The worker claims its rank only after it has found the object in its own location.

| Rejected option | Why |
|---|---|
| Compare paths | One location can have two mount points, and containers mount a cloned volume at the same path. |
| Each worker writes an object | Only rank 0 needs permission to write. |
| One marker once all have joined | Until then, the other job's worker holds a rank, and its arguments can fail the launch. |
| Rewrite the address object | A client that caches names could read the old one. |

**Cost.** Each worker makes one more request before the start, and waits for up to two writes of rank 0, which simultaneous workers share. At 700
requests/s, that is an estimated 1.5 s for 1,024 workers. A worker that gets the address from its process group skips the check. Launches that are
read-only or use `rendezvous_location` do not make it.

**Tests.** `tests/coordination/test_location_markers.py`.
