# A takedown's report omitted an original, and named paths that jobs refused

**Found by.** A model acting as the tester for the operator's tools.

**How it showed.** An original that had grown was not mentioned. Both paths of a renamed file were printed as
`excluded_paths`, and each build refused one.

**Cause.** Another size was taken for absence of the rows, and the paths were not specific to a build.

**Fix.** The report has a warning for each changed original. A source ignores a path that names an erased file only in
other builds.

**Cost.** A start with such a path reads the file tables of all builds.

**Test.** `test_report_names_an_original_that_has_changed` and
`test_jobs_on_both_builds_accept_the_reported_paths_of_a_renamed_file`.
