# What other tools write into token files

## Problem

Only NumPy's header was recognized. The headers of llm.c, lit-gpt and LitData were delivered as tokens, and with
`row_length` they shifted every row. Megatron's `preprocess_data.py --partitions` leaves each document in two files, and
both were indexed. Neither case raised an error.

## Headers

| Writer | Decision | Checked against |
|---|---|---|
| llm.c | Read. The magic number gives the dtype, and the token count detects truncation. | `dev/data/data_common.py`; for Llama 3's magic number, copies of it in forks |
| lit-gpt | Read, in the same way. | Copies of `PackedDatasetBuilder` in forks |
| datatrove | `.ds` is a flat array. `.ds.index` is not read, so `token_files` says where rows end. | Files from 0.10.1, with both token sizes |
| LitData | Refused. Only `index.json` says whether an item is bare tokens, a serialized tree or compressed. | Seven kinds of chunks from 0.2.78 |
| `torch.save`, `numpy.savez`, safetensors, HDF5 | Refused. | Files from the first three |

LitData has no magic number. Its second uint32 is 4 times the first plus 8, but so is that of an int32 file that starts
with the tokens 1 and 12. The last offset must therefore equal the file's size, or the name must be a chunk's. Encrypted
chunks are not recognized.

Pythia's `.idx` file has sequences but no documents. Instead of a special case for that, every sequence after the last
document is a row. This also reads an index whose writer omitted the final boundary.

## Merged files

| Option | Result |
|---|---|
| Skip partitions silently | Not built. A name is no proof, and a wrong guess would drop rows. |
| Compare the first bytes of all token files | Not built. It costs a request for each file, and finds only the first part. |
| **Refuse by names and sizes, with a command that excludes the parts** | No request. It also finds the JSONL partitions that the script writes beside its input. |

`merge_datasets.py` gives its output any name, so there only the size suggests a merge. Equal shards often add up by
chance, so the first 4 KiB must also equal those of a part. A merge of only some of a directory's files under an unrelated
name is not detected.
