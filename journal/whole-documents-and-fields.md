# Whole documents and several fields

Fine-tuning needs labels beside the tokens, and must not separate a response from its prompt. Both
had to fit a checkpoint that is one cursor and one token offset per split.

## Whole documents

| Option | Result |
|---|---|
| Best fit over a window of rows | Not built. Rows would leave a split out of order, so each cursor would need a set of delivered positions, and rebalancing would have to move such sets. |
| Next fit: a row that does not fit starts the next sequence | Chosen. The checkpoint format is unchanged. |

The padding counts as leading units of the row that caused it. Item counts, demands and the rows that
a rebalance may not move then follow from the existing arithmetic: the row that ends a sequence is
fixed, although none of its tokens is in it.

Next fit costs padding. With 200,000 log-normal rows (sigma 1) and 4,096 tokens, it was 4.1% at a mean
length of 128, 13.4% at 512 and 20.5% at 2,048. Computing it took 0.6 µs a row.

A tail gives a split sequences that were not adjacent, so next fit on that rank could merge two of
them. The first row of each therefore gets a token range, even if it is whole. The first version left
filtered rows between two sequences with the earlier one, where the model has the later one. Only the
scenarios that remove a filter at a resume showed the difference.

## Fields

A row with fields is one structured array. Slicing, checksums, digests and pickling need no second
path, and the checksum of a partly delivered row covers its labels. Fields are copied per fragment in
Python; rows without fields skip that loop. Its speed was not measured.
