"""Train on packed GPT-2 tokens of two sources. It resumes with any weights and worker count."""

import numpy as np
import torch
from common import SEQUENCE_LENGTH, create_parser, log_step
from language_model import LanguageModel
from tokenizers import Tokenizer
from torch import distributed

from exactstream import ElasticBatchSize, Loader, PackingOptions, Source, TransformFactory
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

TOKENIZER_NAME = "openai-community/gpt2"
END_OF_TEXT_TOKEN_ID = 50256
PADDING_TOKEN_ID = 50257  # The first ID after the vocabulary.


def create_transform(tokenizer_name):
    """Only the loader's pipeline process calls this, so the trainer loads no tokenizer."""
    tokenizer = Tokenizer.from_pretrained(tokenizer_name)
    if hasattr(tokenizer, "compile"):  # tokenizers 1.0 encodes only with a compiled tokenizer.
        tokenizer = tokenizer.compile()
    return lambda row: tokenizer.encode(row["text"]).ids


parser = create_parser(__doc__)
parser.add_argument("code_index_location")
parser.add_argument("--code-weight", type=float, default=1.0, help="the other source has weight 3")
arguments = parser.parse_args()
distributed.init_process_group("gloo")
torch.manual_seed(0)
padding_row = np.full(SEQUENCE_LENGTH, PADDING_TOKEN_ID)
model = torch.nn.parallel.DistributedDataParallel(LanguageModel(PADDING_TOKEN_ID + 1, width=4))
optimizer = torch.optim.AdamW(model.parameters(), lr=1e-2)

with Loader(
    {
        "web": Source(arguments.index_location, weight=3),
        "code": Source(arguments.code_index_location, weight=arguments.code_weight),
    },
    # This model ignores document boundaries, so each rank gets equally many whole sequences.
    global_batch_size=ElasticBatchSize(arguments.global_batch_size),
    transform=TransformFactory(create_transform, TOKENIZER_NAME),
    transform_version=TOKENIZER_NAME,
    packing=PackingOptions(SEQUENCE_LENGTH, END_OF_TEXT_TOKEN_ID, PADDING_TOKEN_ID),
    checkpoint_location=f"{arguments.output_directory}/data",
) as loader:
    model_location = f"{arguments.output_directory}/model"
    checkpointer = DistributedCheckpointer(loader, model, optimizer, model_location)
    for batch in loader:
        token_ids = np.stack([sequence.token_ids for sequence in batch.rows] or [padding_row])
        loss = model(torch.from_numpy(token_ids).long()) / batch.global_row_count
        (loss * loader.world_size).backward()
        optimizer.step()
        optimizer.zero_grad()
        sequences = [
            (source, sequence.row_ids, sequence.token_offsets, sequence.document_boundaries)
            for source, sequence in zip(batch.source_names, batch.rows, strict=True)
        ]
        log_step(batch, loader.rank, loader.world_size, loss=loss.item(), sequences=sequences)
        if batch.is_last_in_epoch or (batch.step + 1) % arguments.checkpoint_interval == 0:
            checkpointer.save_checkpoint(batch)

distributed.destroy_process_group()
