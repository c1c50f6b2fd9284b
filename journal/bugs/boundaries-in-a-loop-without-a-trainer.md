# Packed documents attend to each other in a loop without a trainer

This is an assumption of the guarantees, because no loader can know it. BLOOM accepts the boundary arguments of `PackedCollator` and ignores them. This is an argument, not an experiment.

- **A refusal is impossible.** The loader and the collator never receive the model. Their inputs are identical for BLOOM
  and for Llama, so any refusal also refuses the valid job.
- **No batch is right for every model.** A causal model that reads only `input_ids` lets each token depend on all earlier
  tokens of its sequence. Only one document per sequence prevents that, which is not packing.

`LoaderTrainer` has the model, and checks it. Another loop can pass its model to the same `check_document_boundaries`
(`test_loop_without_a_trainer_can_check_the_boundaries_of_its_model`).
