"""Train under torchft. Start this once per replica group, and kill or add groups at any time."""

from datetime import timedelta

import torchft
from common import create_parser, log_step
from resizing import Trainer
from torch import distributed

from exactstream.integrations.torchft import QuorumBatches

parser = create_parser(__doc__)
parser.add_argument("--timeout-seconds", type=float, default=20, help="of an all-reduce")
arguments = parser.parse_args()
timeout = timedelta(seconds=arguments.timeout_seconds)

trainer = Trainer(arguments)
distributed.init_process_group("gloo")  # The processes of this replica group.
manager = torchft.Manager(
    pg=torchft.ProcessGroupGloo(timeout),
    state_dict=trainer.state_dict,
    load_state_dict=trainer.load_state_dict,
    min_replica_size=1,
    timeout=timeout,
)
with trainer.loader as loader:
    batches = QuorumBatches(loader, manager, timeout_seconds=arguments.timeout_seconds / 2)
    if state := trainer.load_checkpoint():
        manager.load_state_dict(state["manager"])
        batches.load_state_dict(state["batches"])
    for batch in batches:  # None while this replica group heals.
        loss = trainer.compute_gradients(batch, batches.gradient_scale)
        distributed.all_reduce(trainer.gradients, distributed.ReduceOp.AVG)
        manager.allreduce(trainer.gradients).wait()
        if manager.should_commit():
            trainer.optimizer.step()
            if batch is not None:
                log_step(batch, loader.rank, loader.world_size, loss=loss, run=loader.run_number)
                trainer.save_if_due(
                    batch, manager=manager.state_dict(), batches=batches.state_dict()
                )

manager.shutdown()
distributed.destroy_process_group()
