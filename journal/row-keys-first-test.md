# What the first test of row keys found

**Found by.** A model that tested [row keys](row-keys.md) through the commands, with indexes of this release and of 4c9f779.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Unrelated tokenized rows of equal length matched, so new shards were refused, and a 10% subset got 33% or 4% of them. | An attention mask was a distinctive value. | A list of numbers is distinctive only if its step changes ten times. | `test_masks_and_positions_match_no_row` |
| A copy with a tokenizer's three columns matched nothing, so it leaked and restored an erased row. | Numbers counted 8 bytes each, and displaced the text. | That rule, and each number counts as one byte. | `test_copy_with_the_columns_of_a_tokenizer_keeps_its_subset` |
| A takedown erased a duplicate that had shared only an earlier build with the named row. | Only the latest build with that row counted. | All builds with the row count. | `test_takedown_keeps_a_duplicate_that_shared_only_an_earlier_build` |
| In an index without keys, it erased both of two equal rows. | The comparison of copies ignored duplicates. | It fails and names the file instead. | `test_takedown_without_keys_does_not_guess_between_duplicates` |
| There it also succeeded, and kept a row that had moved. | It compared only files with a recorded move, and samples had missed this one. | It reads the copies of all files that the named row's builds lack, and lists equal rows. If the named row has no content left, it names those files. | `test_takedown_without_keys_finds_a_row_whose_move_no_build_recorded` |
| Two rows that a conversion swapped changed their subsets. | A conversion was recognized by a sample. | The keys of all rows are compared, and a difference makes the file edited. | `test_conversion_that_swaps_two_unsampled_rows_is_edited` |
| A restarted distributed build waited until its timeout. | Other ranks read the killed run's list of files without keys, and rank 0 planned a shorter one. | Rank 0 continues that list, and computes any further keys alone. | `test_restarted_ranks_agree_on_the_missing_keys` |
| An erased record of short values returned in a new file. | Only a row with a value of 20 bytes counted. | Short values of 20 bytes in total give a value key. | `test_equal_row_of_any_size_is_refused_after_a_takedown` |
| So did a row above 4 MiB, in another format. | It was hashed by its stored bytes, to bound memory. | Rows of up to 64 MiB are decoded unless they have over a million elements. | The same |
| Copies of questions that share a context leaked, and restored erased and excluded rows. | Only the longest value was compared. | A match of the two longest values takes precedence. | `test_second_value_tells_apart_rows_that_share_their_longest_one` |
| A takedown erased an unrelated Parquet row that also had invalid UTF-8. | All such rows were hashed as null. | They get no keys. | `test_parquet_rows_that_cannot_be_decoded_are_not_equal` |
| A confirmation hid a merge in the first rebuild of an index of 4c9f779, which that release finds. | The deleted file had no keys, and its sample was ignored. | Its stored sample is searched, and the warning also asks about moved rows. | `test_sample_of_index_version_3_shows_a_bulk_move` |
| After the fix for swapped rows, one empty text made a faithful conversion edited. | A row without values was hashed by its stored bytes. | It has the same keys in every format. | `test_conversion_with_an_empty_row_keeps_its_subset` |
| A second model found that subsets refused a new shard of chats that share only system prompts. | Those matches counted as a bulk copy, or as ambiguous with an optional key. | Only equal rows and deleted origins count as copies, and only rows with new columns as ambiguous. | `test_rows_that_share_only_a_prompt_are_no_bulk_copy` |
| After a takedown, such a shard could not be indexed at all. | `--cleaned-path` accepted no match. | It accepts one shared value if the columns are the same. | Deleted with that rule |
| A chat with three lists of a tokenizer matched nothing. | The lists took all value keys. | Beside two texts, only one list counts. | `test_copy_of_a_chat_with_three_lists_of_numbers_matches` |
| Duplicates gave one 10% subset 1,061 of 4,000 new rows, and another 237. | A row took the minimum of its origins' values. | It takes the first in a scrambled order. | `test_duplicates_of_several_rows_favor_no_subset` |
| An omitted file could not return with a duplicate that a takedown had kept. | Its rows counted as new. | They do only in a location that has imported another. | `test_omitted_file_returns_with_its_duplicate_of_an_erased_row` |
| A takedown erased a later version of a duplicate. | The duplicate's file had no keys. | It then lists equal rows instead. | `test_takedown_keeps_a_row_that_may_be_a_duplicate_without_keys` |
| Those fixes leaked: a bulk copy with new IDs was accepted. | Only equal rows counted as copies. | So do rows with an origin's two longest values. | Deleted with that rule |
| A cleaned file restored an erased text with another ID. | Its only distinctive value counted as a prompt. | The row needs a second one. | `test_cleaned_path_refuses_an_erased_text_with_another_id` |
| Token columns without their texts matched nothing. | Two rules broke ties between lists differently. | Both use the digest. | `test_token_columns_of_equal_length_match_without_their_texts` |

**A failed attempt.** Rows that share only a prompt still match, which can refuse a valid file. Requiring two shared values of rows that
have three removed those refusals for chats. But a text that was copied with a new ID and URL then matched nothing: 50 of 50 validation rows
entered training. A refusal is the smaller harm, so that rule was dropped.

**Later.** The rules for prompts, `--cleaned-path` and bulk copies with new IDs, and their tests, were [replaced](shared-prompts.md). Exclusions now
follow [rows with many duplicates](bugs/exclusion-misses-frequent-row.md), and builds refuse [short and huge erased rows](bugs/short-or-huge-erased-row-returns.md).
