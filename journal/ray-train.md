# Ray Train

Its training function runs in a thread, so no signal handler can be installed. Without a PyTorch group, every worker was rank 0 of 1.

## The preemption notice

| Option | Result |
|---|---|
| Let `PreemptionMonitor` take Ray's notice | Its loop saves and returns. Ray takes a return for the end of the run, so the job would end early, without an error. |
| `ray.train.get_preemption_info()` after each step | A barrier through one actor: 8.7 (7.8-8.7) ms at 4 workers, and 33 (29-34) ms at 24, on an idle machine. That is 1.2 ms for each further worker. |
| **Read the worker's own copy of the notice, and call `request_stop`** | Chosen: 1 to 4 µs, since the workers communicate only after a notice. It reads a private attribute, and the test fails if that moves. |

`is_preempted` stays True, so the loop saves after every step until the node is gone. One save at the notice would lose the rest of the notice period.

## Checkpoints

`report` returns before the controller has registered the checkpoint, and a failure then discards it. Marking the model at once would make the restart
refuse its predecessor. So the next report marks the newest registered one, which it finds by an ID in the metrics, without waiting for an upload.
The state is a file in the checkpoint, and not only a metric, so that another run can start from it. Only worker 0 writes it, since GCS takes one write a second for a name.

## Beside Ray Data

[The figures](measurements-before-0.3.md#jax-and-ray-train) are from three alternating runs. Shuffling only its files was slower than `random_shuffle`, with epochs of 8.3 s (7.4-10.6) and 10.9 s (8.3-12).
Nearly all of Ray Data's time precedes its first batch. The harness prestarts no Ray worker, which counts against it, so the benchmark now runs the dataset once before each trial.
The table precedes that change. With it, on a machine with a load of 120, Ray Data's first batch still took 7.3 to 10.5 s, and ours 0.6 to 1.6 s. Its resume was not measured.

## Running Ray in tests

Ray 2.61 contacts other hosts in three ways, by its source:

| Request | Avoided by |
|---|---|
| The metadata addresses of Azure, GCP and AWS, also with statistics off | `~/ray_bootstrap_config.yaml`, in a private `HOME` |
| A report that statistics are off | A head that `ray.init` has started |
| The route to a public resolver, to find the node's address | `RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER=0`. `ray start` refuses that, so the harness creates its nodes itself. |

TPU metadata is read only on a node with TPUs. The cluster also runs in a namespace with loopback alone. `strace` of the example there showed only
loopback, and 10 failed connections to the system's resolver, at the times of PyTorch's warnings that it cannot look up a client's name. With a `resolv.conf` of its own, it shows only loopback.
`jax.distributed.initialize` skips its cluster detection with `cluster_detection_method="deactivate"`. Explicit arguments do so only if they include `local_device_ids`.

After a node's loss, Ray Train first retries the old worker count, from a view that is up to 20 s old, and waits 60 s for it. The harness shortens that wait.
A restart thus costs far more in Ray than in the loader.
