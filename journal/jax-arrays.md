# Global arrays and Orbax for JAX

JAX compiles a step for one shape, and each process supplies the shards of its own devices. A loader's ranks have unequal row counts
when W does not divide G, some have none in an epoch's last step, and a model axis that spans processes makes them need the same rows.

## Which process reads which rows

| Option | Result |
|---|---|
| Ranks from the mesh's axes, as `pytorch.get_mesh_position` does | A JAX process has several devices. With 2 each, a model axis of 3 puts one process in two data shards, so it has no coordinate. |
| Every process is a rank, and the devices reshard the batch | Not built. It reads each row once, but pads to a multiple of all devices, and adds a collective to each step. The padding alone decides: 2,048 rows on 1,536 devices with a model axis of 8 become 3,072 instead of 2,112. Removing it on the devices gathers the whole batch on each. |
| **A rank is a connected group of processes with common shards** | Chosen. No communication, and the least padding. Row-major meshes of equal processes always give equal groups. Others fall back to one rank. |

`jax_mesh_worker.py` checks eight meshes on four processes against a single loader, device by device. It found a hang outside the adapter: loaders
without checkpoints were counted by worker index, and a second mesh gave a process another index.

`padding_row` declares the row's shapes, since a rank may have no row in its first step. Inferring them would need a collective and a serialized
pytree. Packed jobs reuse the `MicrobatchReader` of Megatron and torchtitan, so fragments work too.

| CPU ms for a step of 256 rows of 4 KB, on a loaded machine | |
|---|---|
| Checking each row against `padding_row` | 1.3-1.6 |
| **Checking each stacked column, and searching the row only after a failure** | 0.65-0.79 |
| `np.array` and `make_array_from_process_local_data`, without a mask or checks | 0.44 |
| The loader itself | 5.2 |

The first column check stacked padding with the rows. NumPy then turned uint64 padding and Python integers into float64, so they are converted separately.
JAX truncates int64 silently, which would corrupt row IDs above 2³¹, so the builder raises.

## Orbax

| Option | Result |
|---|---|
| The loader's checkpoint names an Orbax directory, as in `DistributedCheckpointer` | It needs unique names, which rules out `CheckpointManager`, its policies and existing jobs' layout. |
| A handler alone | It keeps promise 1. But it never runs in a new job or after a kill in the first save, and does not know when its step is complete. |
| **A handler, and `OrbaxCheckpointer` around the manager** | Chosen. It follows the rules of the other adapters, with their code. |

Orbax skips every save up to its latest step, so a job that resumed below a discarded step would silently save nothing. Deleting those models is not
ours to do, so the constructor raises until they are moved. Without a PyTorch group, each process runs the model check itself.

The example ran 15 times on 1 to 3 processes and 7 combinations of process count and mesh, with a save at every step: 12 kills at random times, and 2 SIGTERMs to one process. Seven kills
came between the loader's commit and Orbax's. All 147 steps had the rows of an uninterrupted run, and its loss within 9.5e-7.
No TPU, GPU or bucket was tested.

## Beside Grain

[The figures](measurements-before-0.3.md#jax-and-ray-train) are from three alternating runs. Grain starts and resumes 8 to 30 times sooner: it computes an index and
reads a row, where this loader starts a run, fences earlier ones and commits. Over 262,144 rows, the two take about the same CPU time.
