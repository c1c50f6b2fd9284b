# The coordinator in a process of its own

The loader may add 0.5 ms to a step of 0.5 s, and 1 ms at the 99.9th percentile.
[Relays](coordinator-scaling.md) took the sockets out of rank 0, but it still decoded every message and
encoded every manifest under the trainer's GIL.

Step times vary by far more than 0.1%, so the benchmark takes the time for which the training thread is
neither running nor waiting for a core. [Headroom](measurements-503a2e6/headroom.md) has the method and the
figures. At 1,024 workers, the process cut the mean from 2.2 ms to 0.22 ms and the worst step from 33 ms to
1.4 ms. With neither a process nor a relay, and a report at every step, one run lost 35 ms a step. At 32
workers it lost 3.1 ms, which is why the process starts from 9 workers on. Smaller jobs do without its 45 MB
and its start time, and lose 6 to 21 ms in their worst step.

| Question | Options | Choice |
|---|---|---|
| Where does the commit log live? | In rank 0 it encodes manifests under the GIL. In the child it could read the checkpoint only after 0.3 s of imports. | Rank 0 reads the checkpoint and writes the start record, and then pickles the log for the child. Functions that need the indexes stay in rank 0. |
| When does the child start? | With the run, or first in the loader's constructor | The constructor. On real machines rank 0 had its cursors 0.29 to 0.35 s after it opened the index, against 0.35 to 0.55 s on a smaller cluster before. Opening took only 0.05 to 0.1 s, so most of the child's imports still delay a start. |
| Do relays remain? | One process confirmed 4,096 workers in 231 ms, but had needed 741 ms for 16,384. | Only above 4,096 workers. |
| Can the child be replaced? | The planner's state would have to be rebuilt from the workers. | No. Its exit, or 30 s without an answer, ends the run like the loss of rank 0. |

Not tried: joining inside rank 0 and moving the whole coordinator to the child afterwards, which would hide
its imports.
