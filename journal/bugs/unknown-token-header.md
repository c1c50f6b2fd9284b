# An unknown header was delivered as tokens

- **Found by:** a model that tested files and their selection. It was a known issue.
- **Symptom:** the header of a writer other than NumPy, llm.c and lit-gpt became tokens, and with `row_length` shifted every row.
- **Cause:** a file without a known header counts as bare tokens.
- **Fix:** two forms are refused with a conversion as the remedy: a name that zeros follow, and a 64-bit integer that equals the
  number of tokens after a header of at most 1 KiB. The same conversion reads a file whose tokens have such a form.
- **False refusals:** the rule for names was tried at every token of Python sources and package descriptions. It matched at none
  of 2.6 million GPT-2 tokens and 1.8 million Pythia tokens. A first version accepted any six word characters, and matched 9
  times with Pythia, whose end token is 0.
- **No complete fix exists:** the `uint16` header `[3, 50257]` followed by 64 tokens has the same bytes as 66 tokens without a
  header. With equal bytes, names and options, a reader gives both the same result, which is wrong for one. Refusing both
  would refuse every file without a header. It is therefore an assumption of the guarantees that a flat file has only tokens.
- **Tests:** `test_unknown_header_with_a_name_or_a_token_count_is_refused` in `tests/formats/tokens/test_writers.py`.
