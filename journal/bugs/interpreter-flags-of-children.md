# Child processes lacked the interpreter's flags, and failed on `None` in `sys.path`

**Found by** a model that tested the core: under `-O`, `-W error` or `-X utf8`, the bad rows or results depended on `process_count`.
The second symptom was a lead, which a real loader reproduced as a `TypeError` in its constructor.

**Cause.** The child's command line had none of the flags, and every entry of `sys.path`.

**Fix.** It repeats the flags that affect results. Entries other than strings are omitted, as `import` ignores them.

The first fix also passed `-W`. A model that tested it lost 40 of 4,000 good rows, because the child lacked the program's own `ignore`
filters. `-W` is omitted again, so a factory that should raise for a warning must set that filter itself.

**Cost.** A stored job under `-O` whose factory rejects rows with `assert` now delivers them, as with `process_count=0`.

**Test.** `tests/ipc/test_child_process.py`.
