# Lightning's DeepSpeed strategy lost accumulated rows

- **Found by:** A model that tested the trainer adapters.
- **Symptom:** With `accumulate_grad_batches=2` and epochs of 7 batches, one kill lost 30 of 220 rows. Without a kill, a job of one epoch
  never applied its last batch.
- **Cause:** Lightning restarts its count of accumulated batches with each epoch, and DeepSpeed does not. From the second epoch on,
  `global_step` advanced between DeepSpeed's steps, so checkpoints recorded batches whose gradients were only in DeepSpeed's buffer.
- **Fix:** The adapter sets DeepSpeed's accumulation boundary before each batch, and an epoch's last batch is a step, as with every
  other strategy.
- **Cost:** One more optimizer step per epoch if the accumulation does not divide its batches.
- **Test:** `test_deepspeed_steps_at_the_end_of_an_epoch`. The tester's job also passed with ZeRO 1, 2 and 3. Both ran on CPUs, with a
  subclass that omits Lightning's calls of CUDA.
