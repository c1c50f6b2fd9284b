# Long rows at a cursor

## Problem

A row is transformed whole, and a book of 10 MB stays at its cursor for 600 steps. Every resume, and every move of its split, spent 10 s on it
again: the first step took 14.9 to 17.3 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Transform only the rest of the text | A tokenizer's result for a suffix can differ, and the loader does not know which field is the text. |
| Save all slow results, also ahead of the cursors | No checksum covers them. A refused launch with another tokenizer prefetches too, and the next launch would deliver its tokens. [The row cache](row-cache.md) delivered old tokens in that way. |
| A few objects per split, overwritten in turn | It needs no deletion, but a tail divides a book among all splits, and their owners would not find it. |
| The coordinator deletes passed rows at each commit | It costs every packed job a listing. |
| **Save a row when a cursor enters it, under its checksum and step** | The checkpoint authenticates the tokens, so a stale, damaged or foreign object only costs time. The writers delete what the latest checkpoint has passed. |

With the same job, the first step took 14.3 s where nothing was saved, and 5.2 s in the next resume, at a load average of 45.
[The manual](measurements-before-0.3.md#hard-cases-at-a-launch) has the repeated runs.

## Wrong guesses and costs

- I first looked up rows from 256 KiB on. On a saturated store, a lookup waited 1 to 1.5 s behind the first reads, to save a transform of 0.3 s. The limit is 1 MiB.
- The checksum does not cover other fields. They are saved too, since Hugging Face tokenizers return `attention_mask`. The rest of a row thus keeps its earlier fields until `transform_version` changes.
- The checkpoint location now holds tokens. A takedown deletes them all, but a live job could then save an erased row again.
  A worker now lists the takedown records before and after each upload, and keeps the object only if a launch has approved exactly those records for its source's exclusions.
  Searching the records in each worker would read up to 2²⁴ keys. The price is that a live job saves no tokens from a takedown to its next launch.
  If a worker is killed between an upload that overlaps a takedown and its second listing, the next run deletes the object.

## What remains

A book that starts within the first steps of a resume still stalls it for its whole transform. With books of 100 MB, two resumes
had their first step after 4.4 and 5.6 s. The second then waited 101 s within ten steps. Its checkpoint is at step 170, and the delivered rows show that a book starts at step 176.
