# Payloads and context parallelism

## Payloads

A row's images made it a bad row, because every field needed one number per token.

| Option | Result |
|---|---|
| Take any field of another shape for a payload | Rejected. Labels of the wrong length would pass, and a payload would become a field whenever its length equals the token count. |
| Declared keys with any value | Rejected. A value without a safe encoding cannot move between ranks, and a consumer cannot rebuild a sequence from one stored row. The job would fail only at some worker counts. |
| Declared keys with arrays of numbers | Chosen. The exchange already encodes them, and copying one satisfies the contract for reused buffers. |

A split row would need its payload twice or in parts, so payloads need truncation or rejection. The tokens stay an array, of a subclass that
carries the payload, and so the buffers and the transform's processes need no second path. A small LLaVA model gives each packed row the logits
that it gives the row alone.

## Context parallelism

The selection is an option of `PackedCollator`. A function on the collated batch would have to guess from shapes which arrays are per token,
and could get labels that are not yet shifted.

`"head_tail"` equals the indices of PyTorch 2.13's `_HeadTailLoadBalancer`, and the result of Megatron Core 0.16's `get_batch_on_this_cp_rank`.
`"document_head_tail"` equals that function on each padded document. Megatron's THD format uses a CUDA kernel of Transformer Engine for that,
which asserts the same padding. It was not run. PyTorch's `_PerDocumentHeadTailLoadBalancer` orders its indices by document and then by rank,
which is another layout, and is not offered.
