# A checkpoint of 0.1 lost unchanged tokens at a change of the transform

**Found by** earlier work on the project, and reproduced by a model acting as a tester.

**Symptom.** With new `columns` or a new `transform_version`, the rest of each partly delivered row was dropped and
listed, even with equal tokens.

**Cause.** Format 1 has no token checksums, so those rows counted as changed.

**Fix.** The change is refused until a checkpoint has the checksums of all sources in use. Replays of histories that
made such a change still work.

**Cost.** The old transform must run for one more sequence of each split. A source that the run omits or never activates
still loses those rests, which are listed.

**Test.**
`tests/checkpoint/resume/test_token_checksums.py::test_a_checkpoint_without_checksums_refuses_another_version_until_it_has_them`
