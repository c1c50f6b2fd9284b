# One set of rules for the trainers' models

The loader's log was fenced and durable, but each adapter had its own treatment of the model. Models acting as testers
showed over a dozen ways to lose a model or repeat rows. `integrations/trainers/trainer_state.py` now states four rules.

## Which model a restart needs

| Option | Result |
|---|---|
| `saved_model_step` in the next checkpoint's metadata | It lags by one save, so the loss of the first or newest model goes unnoticed. It remains the fallback for earlier releases. |
| A log record after each save | It needs a new message to the coordinator, from a trainer's upload thread. Not built. |
| One object per run, `saved-models/RUN` | Chosen. A superseded run can write only its own, and the highest number wins. A later rollback overrides it. |

A model is older if its checkpoint's run number and step are lower. One that is newer than the record is accepted,
because a kill can come between its rename and the record.

## Fencing the files

| Option | Result |
|---|---|
| Check the fence before the write | A run that is paused after the check still overwrites. Used only where nothing can be renamed. |
| Record the files' sizes, and compare at a load | Two models of one step have equal sizes. Not built. |
| Write through a link to `.` that the successor removes | The link's cycle breaks recursive copies. Not built. |
| Stage, check, rename. The successor removes earlier staging directories. | Chosen. The directory exists before the check, so a later rename either precedes the removal or fails. |

A deletion is a rename into a staging directory. A rollback removes none, so a run that has passed its check can still
delete a model until the next run starts. Replacing a directory takes two renames. The first version lost both models
at a kill between them, which a model found by reading. The next start now moves the old one back.

On an object store, torchtitan's shards are named by run. A late writer can then replace only `.metadata`, which gives
a whole, older model, and the next start refuses that.

## Costs

- Each save syncs the model, reads the log's end, and writes one small object.
- The adapters replace private methods of the trainers, which have no hooks for this.
- Megatron-LM's stored configuration has the staging directory as `save`.

`tests/integrations/test_model_faults.py` runs the same faults against every trainer. Disks that the nodes do not share,
FUSE mounts, and Megatron-LM's asynchronous saves were not run.
