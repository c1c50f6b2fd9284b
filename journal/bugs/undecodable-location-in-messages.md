# A location whose name is not UTF-8 ended the run

**Found by** a model acting as the tester of the connection fixes, before their release. With a Latin-1 directory name, an index location
failed the launch, and `exactstream status` on a checkpoint location ended its live run, both with `UnicodeEncodeError`.

**Cause.** Two new message fields held locations as text, and MessagePack cannot encode Python's surrogate escapes.

**Fix.** They hold the path's bytes. The description of an awaited live run, which workers also receive, escapes them. This costs nothing.

**Tests.** `tests/coordination/test_undecodable_paths.py`.
