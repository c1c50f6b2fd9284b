# A killed rebuild, or object versions, kept erased text

**Found by.** A model that fixed [erased rows in sidecars](erased-rows-in-sidecars.md).

**How it showed.** A rebuild staged all rows of a compressed original in the index location, and deleted them at its end. After a
kill they stayed, and a bucket with versioning kept them in any case.

**Cause.** The scan uploaded a sidecar before the build knew the file's identity. It cannot omit single rows, because the copy's block
lengths depend on them.

**Fix.** The scan withholds the sidecar of a file that begins with the rows of a file with tombstones, that replaces one at its path,
or that has an erased row's longest distinctive value. Each copy task scans such a file again into an unnamed temporary file. A build
without a copy uploads the sidecar after the takedown checks have accepted the file.

**Limits.** A scan compares 2²⁰ values, first those of single rows. A build that began before the takedown does not know it, so the
manual says to repeat the takedown if that build is interrupted. Neither affects what a build publishes.

**Cost.** A withheld file is read by each of its group's copy tasks, of which there are up to 64. A restarted build scans it again.

**Test.** `tests/index/deletion/test_withheld_sidecars.py`.
