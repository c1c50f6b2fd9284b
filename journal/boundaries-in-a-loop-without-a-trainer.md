# Packed documents attend to each other in a loop without a trainer

Open. BLOOM accepts the boundary arguments of `PackedCollator` and ignores them. This is an argument, not an experiment.

- **A refusal is impossible.** The loader and the collator never receive the model. Their inputs are identical for BLOOM
  and for Llama, so any refusal also refuses the valid job.
- **No batch is right for every model.** A causal model that reads only `input_ids` lets each token depend on all earlier
  tokens of its sequence. Only one document per sequence prevents that, which is not packing.

`LoaderTrainer` has the model, and checks it. Test: `test_packed_documents_are_independent_in_a_loop_without_a_trainer`.
