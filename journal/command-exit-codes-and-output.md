# Wrong exit codes and output of commands

| Found by | How it showed | Cause and fix |
|---|---|---|
| The model that tested the operator's tools | `run` exited with 0 although its only checkpoint failed | `consume` ignored a last `CheckpointError`. It raises it. |
| The same | `plan` reported even batches for a schedule that starts with idle ranks | It used the largest size. It now covers each size that the job reaches. |
| The same | `--json` printed a bare `NaN` | Numbers that are not finite become strings. |
| The model that followed leads | A silent store took 31 s, not 15 | One request outlasted `--retry-timeout`, which now caps the default of `--request-timeout`. |
| The same | A stray file in `status/` broke `status` | The last name was read as a snapshot. Names that the job does not write are ignored. |
| A model that tested the commands | `compile-exclusions` printed a URL's password | `Path` collapsed the `//`, so it was no URL to the redaction. A URL is refused without being quoted. |

**Cost.** A reporting command needs `--request-timeout` for a request of over 15 s. **Tests.** `tests/cli/test_command_results.py`.
