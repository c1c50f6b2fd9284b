# Leases in a distributed build

**Problem.** Each rank had a fixed share of the tasks. After one kill, the others idled for `timeout_seconds`, an hour, and then failed. One task
that took longer than that failed them too.

**Decision.** The fixed shares stay, since they need no request. Each rank also renews a lease, and a rank that waits claims the work of one whose
lease has stopped changing. Tasks are deterministic and idempotent, so a lease is only a hint: a wrong takeover repeats work, and changes no result.

| Question | Choice | Rejected, and not built |
|---|---|---|
| The unit | A group if ranks build whole groups, else a task | Adopting a whole rank doubles the build's time after an early kill. |
| Who takes it | The first to create a numbered claim | A new division among the live ranks needs agreement on who lives and on what is finished. |
| Reading leases | A renewal changes the name, so one listing shows all. | A read for each rank is quadratic in the rank count. |
| Clocks | A rank times the changes that it sees. | Expiry times need synchronized clocks. |
| Rank 0 | Its steps between the phases are one more unit. Equal concurrent builds already both succeeded. | An election |
| A slow or hung rank | After `timeout_seconds` without any finished task, its work is repeated. | Progress in the lease: one read of a slow file can exceed any timeout. |

A rank that was only paused can store staged rows after the build has been published and cleaned. It notices the publication after its scan, and
cleans again. Its late copy objects get the recorded tombstones, like any upload.

`tests/index/building/test_lost_ranks.py` kills or pauses real processes after chosen writes, and compares every copy object with that of a single rank.

**Limits.** Takeovers begin only when a rank has finished its own share. A slow rank keeps its work while any task finishes. No rank beyond
`world_size` can join, and every rank still lists the corpus. [A benchmark](corpus-lifecycle.md) measures the repeated work. No test used several machines.
