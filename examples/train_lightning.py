"""Train with Lightning under torchrun. Run it again, at any worker count, to resume."""

import os

import lightning
import torch
from common import create_packed_loader, create_packed_parser, log_step
from lightning.pytorch.callbacks import ModelCheckpoint
from packed_transformer import PackedTransformer

from exactstream import PackedCollator
from exactstream.integrations.lightning import LoaderDataModule


class LanguageModule(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.model = PackedTransformer()
        self.automatic_optimization = False  # The count of microbatches depends on the world size.

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters(), lr=1e-3)

    def training_step(self, batch):
        optimizer, world_size, rank_loss = self.optimizers(), self.trainer.world_size, 0.0
        for microbatch in batch.iterate_microbatches():
            with optimizer.toggle_model(sync_grad=microbatch.is_last):
                loss = self.model(microbatch.collated) / batch.global_target_count
                self.manual_backward(loss * world_size)
            rank_loss += loss.item()
        optimizer.step()
        optimizer.zero_grad()
        log_step(batch, self.global_rank, world_size, loss=rank_loss)


def create_loader():
    return create_packed_loader(arguments, collate=PackedCollator(shift_labels=True))


arguments = create_packed_parser(__doc__).parse_args()
torch.manual_seed(0)
model_directory = f"{arguments.output_directory}/model"
trainer = lightning.Trainer(
    accelerator="cpu",
    strategy="ddp",
    devices=int(os.environ["LOCAL_WORLD_SIZE"]),
    num_nodes=int(os.environ["GROUP_WORLD_SIZE"]),
    max_epochs=-1,
    callbacks=ModelCheckpoint(
        model_directory, every_n_train_steps=arguments.checkpoint_interval, save_last=True
    ),
    logger=False,
    enable_progress_bar=False,
    enable_model_summary=False,
)
trainer.fit(LanguageModule(), datamodule=LoaderDataModule(create_loader), ckpt_path="last")
