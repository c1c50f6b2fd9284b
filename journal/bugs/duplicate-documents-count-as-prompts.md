# Documents that all occur twice count as prompts

**This is still open.** It was a lead of a model that tested the fixes, and another reproduced it.

**Symptom.** A file had each document under two titles. Both rows of one document were erased. A build accepted a copy of the file with
other titles. It refused a file with single copies of three documents.

**Cause.** Such a file has the structure of contexts with two questions each, so the titles [identify its rows](../shared-prompts.md).

**Attempt.** Columns named `text`, `content` and `raw_content` never counted as prompts. That refused the copy, but caused a leak that needs
less: with contexts in `text`, an erased question returned in a copy with one more long column, because it matched the context's remaining
question equally well. The change was reverted, and `test_question_is_found_if_its_context_is_in_the_text_column` keeps that case.

Refusing every prompt that only erased rows have would find the copy too. It contradicts
`test_new_shard_with_shared_prompts_is_accepted`, whose unrelated rows differ from this case only in their column names.

**Test.** `test_document_that_occurs_twice_is_found_with_other_titles`, which is expected to fail.
