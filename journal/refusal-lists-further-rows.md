# An exclusion's refusal listed further rows

**Found by** seed 20868 of `tests.promises.rebuilds`. A new file had one copy of an excluded row, and the refusal asked to exclude five.

**Cause.** Each file decides alone which of its columns hold [prompts](shared-prompts.md). An earlier copy of an excluded row was in a file
of 34 rows, of which only 15 shared their context. Its context therefore identified it, and four unrelated new rows with that context matched
it. The job delivered other rows with that context, but those were identified by their questions, so they did not count against the match.
After a takedown, a build refused such rows for the same reason.

**Options.** Only the last was run.

| Rule | Why not |
|---|---|
| A new row's prompt is never looked up. | An erased document returns as the context of several questions. |
| It is not looked up if any earlier row has it as a prompt. | The same, if the takedown named the earlier questions too. |
| The match does not count if a row that is neither excluded nor erased has it as a prompt (adopted). | |

**Fix.** The adopted rule delivers no value that was not delivered before. A prompt gets a label of its own, under which the match object also
lists the first 64 or so rows with that prompt. The keys and the layout of that object are unchanged.

**Cost.** A build with such a match reads the earlier keys once more. The listed rows count as origins, so a job that excludes all of them,
and skips the build that added the identified row, is asked to exclude the new rows too.

**Tests.** `test_refusal_lists_only_the_copies_of_excluded_rows`, `test_prompt_of_a_remaining_row_restores_no_row` and
`test_copy_is_found_beside_rows_with_the_prompt_of_a_remaining_row`.
