# An exclusion's refusal listed further rows

**This is still open.** It was found by seed 20868 of `tests.promises.rebuilds`. A new file had one copy of an excluded row, and the refusal asked to exclude five.

**Cause.** Each file decides alone which of its columns hold [prompts](../shared-prompts.md). An earlier copy of an excluded row was in a file
of 34 rows, of which only 15 shared their context. Its context therefore identified it, and four unrelated new rows with that context matched
it. The job delivered other rows with that context, but those were identified by their questions, so they did not count against the match.
After a takedown, a build refuses such rows for the same reason.

**Attempt.** In 02061c1, a match by a new row's prompt did not count while a row that was neither excluded nor erased had that prompt too. The
seed passed. The guess was that such a row shares nothing else with its origin, but two rows can also share a text that identifies neither.
A model that tested the change showed that an erased question then returned beside its context and a longer, regenerated answer. That leak is
worse than the refusal, so the change was reverted.

**Tests.** `test_refusal_lists_only_the_copies_of_excluded_rows`, which is expected to fail, and
`test_question_with_another_answer_is_found_although_its_context_remains` for the leak.
