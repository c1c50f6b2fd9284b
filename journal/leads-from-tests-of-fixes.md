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
