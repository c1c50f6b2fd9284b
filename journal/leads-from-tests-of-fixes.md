# Leads from the tests of the fixes

The models that tested the fixes since 4c9f779 left these leads. The other `leads-` files have the outcomes of those that were tried.

- **Checkpoints:** exit may abort the callbacks of a garbage-collected loader. `fork.py` suppresses every `ConfigurationError` of
  `upgrade_skips` if the entry has `skip_settings`. A new skip over a run of 0.1 without a checkpoint may guess its settings.
- **Launches:** a large message to the coordinator may still have 12 s to arrive. A hung DNS lookup may delay a relaunch. A firewall's
  rejection looks like rank 0's exit. A failed prefetch may answer no `SummaryRequest`. Packing has not run on 1,024 workers.
- **Transforms:** in direct calls, a result's array views lose their aliasing, broadcast arrays are expanded, and BeautifulSoup's strings
  lose `parent`. A change of the filter or of `columns` discards the sample rows.
- **Trainers:** `mark_model_saved` stores a redacted path. A link to an expired model may break retention. Lightning's manual saves are
  not recorded beside `save_last` or a periodic callback. A hook's loader may bind new row IDs to another build.
- **Index:** a stalled `repair_block_table` may delete a published object. A gap in the log behind a stale `latest` may fail every build.
  A moved index may select another corpus with equal names and sizes. A distributed build repairs no damage. 925260f and 503a2e6 can
  overwrite a root of version 4.
- **`verify`:** `foreign_entry_count` counts entries, not rows. `_is_extended` may hide a gap until its epoch ends.
- **Tests:** the simulation accepts an ambiguous skip whenever any two runs differ.

## From the tests of the later fixes

None of these has been tried again.

- **Checkpoints:** after the remedy "create an empty object" for a lost bad-row object, `bad-rows` and `fork` once failed with "no valid
  header". `fork` may take over a live job that has not yet published a step. A run that is killed before its first status and
  checkpoint leaves no sample rows that could verify a skip's filter.
- **Transforms:** an `except queue.Empty:` handler that raises through another function may count as a bad row. A decoder's
  "Input/output error" for truncated media may stop the job. NaN `labels` raise a plain `ValueError`, and weights near 1e308 `OverflowError`.
- **Trainers:** Lightning's `ReduceLROnPlateau` and `StochasticWeightAveraging` resumed with other learning rates, and
  `BackboneFinetuning` with `ckpt_path="last"` raised; none was compared with plain Lightning. One DDP save hung in Lightning's SIGTERM
  handler. A superseded run on Azure raised `BlobNotFound` once. Backups of models may fail with SSE-C or archived objects.
  `save_strategy="epoch"` may ignore the loader's epochs.
- **Storage:** `confirm_object` may never accept a proxy that answers 416 without `InvalidRange`. No tester has run the write timeouts on a hung mount.
- **Index:** all unfinished builds are searched as one, so a takedown may miss a version after two killed builds. A finished `KeyTask` may
  be skipped after its keys were deleted as damaged. `--cleaned-path` may restore an erased text whose row has another long value that
  changed. A copy of at most 4,096 rows with new IDs and shared longest values may cross subsets. Distinctive values are counted per
  65,536 rows, so a short last chunk may take boilerplate for one. `clean_remnants` of an inherited takedown has not run beside a build on S3.
- **Commands:** `show --step` said "the transform differs" for a mixture of 503a2e6 that had ended early.
- **Tests:** the simulation rarely writes a fence request, and would accept a run that stops for an expired rollback target.
  `test_file_that_moves_during_every_walk_is_listed` now checks the selection of a corpus, and no longer `list_objects`.
