# Outcomes of the trainer leads

**Manual Lightning saves beside `save_last` or a periodic callback: reproduced, not fixed.** One process saved manually after
every step, with a callback every four steps, and failed at step 2 or 7. It restarted with the manual file, `"last"` or no
`ckpt_path`. Of 12 cases, nine applied each row once per epoch and three were refused. The named file always resumed.
After step 7, `"last"` resumed at step 4. With `save_last` and no `last.ckpt` yet, a restart that names no file starts a
new model at step 0 without an error.

**Not run:** the redacted path of `mark_model_saved`, a link to an expired model, a hook's row IDs, a kill during Megatron's
tracker write, and `step_broadcast`'s timeout. Nor were the torchtitan leads: its dependency `attn-gym==0.0.21` was unavailable.
