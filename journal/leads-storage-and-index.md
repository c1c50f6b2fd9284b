# Outcomes of leads in storage and the index

| Lead | What was run | Outcome |
|---|---|---|
| `_add_credentials` takes status 404 for acceptance. | `tests/index/test_data_credentials.py` | Reproduced and [fixed](token-rejected-with-404.md). |
| A listing may have both names of a file that is moved by copy and delete. | `list_objects` on a file system, with the move injected between its two walks. | Reproduced, and open: the copy has another inode, so the first walk's name is kept. Its effect on a build was not tested. |

The Index leads in [leads-from-tests-of-fixes.md](leads-from-tests-of-fixes.md) have not been tried.
