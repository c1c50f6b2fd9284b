"""Train a small Llama with the Hugging Face Trainer. It resumes at any worker count."""

import transformers
from common import VOCABULARY_SIZE, create_packed_loader, create_packed_parser, log_step

from exactstream import PackedCollator
from exactstream.integrations.huggingface import LoaderTrainer, find_last_checkpoint


class StepLogger(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **kwargs):
        log_step(trainer.current_batch, args.process_index, args.world_size)


arguments = create_packed_parser(__doc__).parse_args()
transformers.set_seed(0)
configuration = transformers.LlamaConfig(
    vocab_size=VOCABULARY_SIZE,
    hidden_size=32,
    intermediate_size=64,
    num_hidden_layers=1,
    num_attention_heads=2,
)
trainer = LoaderTrainer(
    transformers.LlamaForCausalLM(configuration),
    transformers.TrainingArguments(
        f"{arguments.output_directory}/model",
        max_steps=1000,
        learning_rate=1e-3,
        save_steps=arguments.checkpoint_interval,
        logging_steps=1,
        use_cpu=True,
    ),
    data_collator=PackedCollator(shift_labels=False),
    callbacks=[StepLogger()],
    create_loader=lambda: create_packed_loader(arguments),
)
trainer.remove_callback(transformers.ProgressCallback)
trainer.train(resume_from_checkpoint=find_last_checkpoint(trainer.args.output_dir))
