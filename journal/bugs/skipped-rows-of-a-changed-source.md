# Skipped rows arrived after their source got another subset or name

**Found by** a model acting as the tester of the operator's tools.

**Symptom.** A source was added after the rollback's checkpoint, and some of its steps were skipped. With another subset
of equal size, the rows arrived after the next resume. Under another name, they arrived at once.

**Cause.** A skip counted as passed by comparing positions, although the subset maps positions to rows. Rows are
withheld by source name, and a new name was only compared with consumed sources.

**Fix.** Positions are compared only for equal subsets. A new source that overlaps another source of a pending skip is
refused, unless it has `allow_repeated_rows`.

**Cost.** Such a source keeps its name until the skip has passed.

**Test.** `tests/checkpoint/skips/test_skip_sources.py`
