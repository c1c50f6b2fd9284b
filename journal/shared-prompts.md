# New chat shards were refused for their shared prompts

**Found by.** A model that tested [row keys](row-keys.md) with chat data.

**Symptom.** A new shard shared system prompts or tools with earlier, unrelated rows. Exclusions, subsets and builds after a takedown
refused it. 4c9f779 accepts it.

**Cause.** A row's longest value identified it, unless more than 16 rows of its file had that value. Each caller then got an exception of its own.

**Options.** Two rows that share one long value and differ in a shorter one are a prompt with two answers, or a text with two titles.
Their bytes do not say which. Only the first and the last option were run.

| Rule | Why not |
|---|---|
| Two values must be shared | A text with a new ID and URL [leaked](row-keys-first-test.md). |
| A share of the bytes must be shared | A 5 KB prompt is 91% of its chat, and a tweet 58% of its row. |
| One row must have all texts of the other | An erased text returns with another title. |
| A value that occurs twice in its file identifies no row | A long tail of prompts occurs once per file. |
| The column decides (adopted) | |

**Fix.** One place chooses the identifying value, and skips prompts: system messages and columns, and columns whose values mostly recur in the
file beside different texts. Only a text can replace a prompt, since a copy gets new IDs and tokens. The longest values stay among the keys, so a
copy is found even if its own file is too small to show the prompts. A hash of all texts tells apart the rows of one prompt.

This deletes the exception of `--cleaned-path`, which restored an erased text with another title or UUID, and the refusal of bulk copies
with new IDs, whose rows now inherit their own subset values. A short last chunk of keys is classified with the rows before it.

**A wrong guess.** At first any other text replaced a system prompt, even a common question, and the hash of a conversation included its roles.
A comparison of both rules on 15 generated shapes showed that erased rows with a document in their system prompt then returned.

**What the next test found.** A model that tested this fix showed four leaks, which are fixed.

| Symptom | Cause | Fix |
|---|---|---|
| With one duplicate in eight texts, 200 of 200 erased rows returned with other metadata. | A tenth of a column's values made it one of prompts. | Most of its rows must share their value. |
| Rows with eight shared examples matched nothing. | Only the eight longest values were classified. | 32 are. |
| A short question beside a shared context matched nothing after a short column was added. | Its key hashed all its texts. | All such rows of one prompt match. |
| An erased document in a system message returned with its question and a new answer. | Only the answer identified the row. | The prompt and the second text match as a pair. |

The second of those fixes crashed on a chunk of undecodable rows (`test_chunk_of_undecodable_rows_is_indexed`).

**Cost.** A row has up to eleven keys instead of six. Unused ones are zeros, which compress. In three alternating runs of
`experiments.rebuild_cost` at a load average near 50, a first build of 200,000 short rows took 5.9 to 6.6 s instead of 4.4 to 5.2 s, and one
of 3,000 tiny files 15 to 19 s instead of 12 to 18 s. The index sizes were equal. In one run, 100,000 chats of 5 to 41 messages took
11.1 instead of 5.6 CPU seconds, 248 instead of 111 MiB, and twice the bytes of keys.

**Open.** A prompt in a column of another name, in a file where such values do not recur, still identifies its row. With its columns renamed to
`text` and `title`, the same file restores an erased text, so the build refuses it: `test_rows_that_share_only_a_prompt_do_not_match`. So it refuses an unrelated
chat whose longest answer only an erased row has. Identifying a chat by all its turns instead would miss a copy with one more turn.

A row with only prompts and short values has no text of its own. A copy that gains one looks like another question on that context, and is
missed: `test_short_question_is_found_with_another_text`. So is a copy that keeps only the prompt:
`test_erased_system_prompt_is_found_with_another_question`. Matching by the prompt found those, but that is the rule which refused new shards.

**Tests.** `tests/index/keys/test_shared_prompts.py`, `test_cleaned_path_refuses_an_erased_text_with_another_id`.
