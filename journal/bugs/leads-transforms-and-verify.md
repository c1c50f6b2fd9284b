# Outcomes of the leads on transforms and `verify`

A model ran one program with a real `Loader` on 503a2e6, 4c9f779 and aa472ab, with `process_count` None and 0. Its transforms returned
an array with a view of it, a broadcast array, and a BeautifulSoup string.

| Lead | Outcome |
|---|---|
| Array views lose their aliasing. | Reproduced on aa472ab with `process_count=0`, and [fixed](views-and-native-parts-of-results.md). A child process loses it in every version. |
| Broadcast arrays are expanded. | The same. aa472ab also delivered them in Fortran order in both modes. Fixed. |
| BeautifulSoup's strings lose `parent`. | Reproduced on aa472ab in both modes. Fixed. |
| A change of the filter or of `columns` discards the sample rows. | Reproduced for a filter, and [fixed](filter-change-hid-another-tokenizer.md). Other `columns` may change the tokens on purpose, so no comparison can decide. |
| Faults of database and RPC clients, and `queue.Empty`, make good rows bad. | Reproduced with real servers, and [fixed](service-faults.md). |
| `None` in `sys.path` raises `TypeError`. | Reproduced, and [fixed](interpreter-flags-of-children.md). |
| An `except queue.Empty:` handler that raises through another function counts as a bad row. | Reproduced, and [fixed](queue-timeout-through-helper.md). |
| A decoder's "Input/output error" for truncated media stops the job. | Reproduced with PyAV and FFmpeg, and [fixed](truncated-media-as-io-error.md). |
| NaN `labels` raise a plain `ValueError`, and weights near 1e308 `OverflowError`. | Both reproduced, and [fixed](extreme-labels-and-weights.md). |
| `foreign_entry_count` counts entries, not rows. | Reproduced with an edited log, and [fixed](verify-excused-rows-beyond-a-partial-epoch.md). |
| `_is_extended` may hide a gap until its epoch ends. | As documented: a gap is one of a finished epoch. `test_other_epoch_count_after_a_finished_partial_epoch` shows that it is then reported. |
| `verify` reported a gap in a history across three releases. | Right, judged from the logs. An abandoned run of 4c9f779 had lost the row, after a second rollback to a skip of 925260f. |
| `show --step` blamed the transform for a mixture of 503a2e6. | Reproduced, and [fixed](show-of-a-mixture-that-ended-early.md). |
| With `SIGPIPE` at its default, a crash of the pipeline process ends the trainer without a message. | Reproduced, and [fixed](sigpipe-ended-the-trainer.md). |
| With `process_count=2`, a transform is refused after a change of the environment before `load_state_dict`. | Reproduced, also with 1, and intended. The copy has the constructor's environment, so its results differ from the original's, and `process_count` forbids the fallback. Both remedies of the message ran. |
| Two loaders that share a small pool of `collate` buffers hang. | Reproduced, and [partly fixed](shared-pool-of-collate-buffers.md). |
| The inspection of collated results may fail on Python 3.12 and 3.13. | Refuted. The tests of `collate` buffers, result copies and copied callables pass on both, with the same expected failures. |
