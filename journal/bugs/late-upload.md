# A late upload restored erased text for good

**Found by.** A model acting as a reviewer.

**How it showed.** A timed-out upload of one takedown arrived after the next takedown. The copy had the second row
again, and no command noticed.

**Cause.** An object was checked only by the takedown that named its rows.

**Fix.** Every build and takedown applies all tombstones to each object whose ETag or modification time differs from
when it was last read back. Until that command the text would be stored, though no job delivers it. On S3, `upload_file`
therefore always uses a multipart upload, and a takedown aborts the incomplete ones before it erases, so that a delayed completion
fails. So does a build that inherits a takedown. On a file system it deletes the temporary files likewise. A writer that is still running retries, and reads the tombstones again.

On Azure, `upload_file` always uploads blocks. The takedown's rewrite discards an object's uncommitted ones, so a delayed commit fails. On
Azurite, with an account key and with a SAS token, the delayed request restored the text before that change, and gets status 400 now.

**A paused writer** had no upload to abort yet. It uploaded after the later takedown, and was killed before it read the tombstones again.
`upload_file` now calls a precondition once its upload can be aborted, which reads the list. A takedown records its rows before it aborts, so
one of the two sees the other. `If-Match` was rejected: a file system has none, and it cannot protect a build's first upload of an object. Each upload
costs one more read of the list. Without the precondition, all 12 cases of the test fail.

**Open.** GCS remains, and on Azure a sidecar or a failed build's missing object, which no takedown rewrites. obstore can neither list nor abort uploads, and its conditional overwrite needs the whole object in
memory, which can be gigabytes. The command fails there without `--allow-unchecked-versions`.

**Cost.** After a takedown, each build reads all group manifests, and downloads each new object with tombstones once.
A small upload takes four requests on S3 instead of one.

**Test.** `test_next_command_undoes_the_late_writes_of_a_takedown`, and `tests/index/deletion/test_late_uploads.py` on MinIO.
