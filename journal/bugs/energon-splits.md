# Energon's validation and test shards were indexed for training

**Symptom.** A dataset whose `.nv-meta/split.yaml` has 160 training samples was indexed as 200 rows. `energon prepare` assigns
shards to splits by ratio, so their names show nothing.

| Option | Result |
|---|---|
| Refuse with a command, as for a `DatasetDict` | The splits interleave, so the command needs one `--exclude` per held-out shard. And `--pattern '*.tar'` skips all such checks. |
| Import `megatron.energon` | It needs torch, to read two lists of names. |
| Treat the file as a manifest | Chosen. It also applies with a pattern, and to a subdirectory of the dataset. |

The reader follows `ShardListMeta.from_config` of megatron-energon 8.0.0: `split.json` is the fallback, names are
expanded by `braceexpand`, and `exclude` has shards and `SHARD/SAMPLE` entries. An index has whole files, so an excluded sample is refused.
A selection without a training shard is left alone, because that is how the validation split is indexed. It is refused if it mixes that split with
other shards, as an incomplete copy does.

**Cost.** One listing of `.nv-meta` in each parent of the data location. A parent that may not be listed counts as having none.
