# A redirect confirmed a write that never arrived

**Found by** the model that tested storage.

**Symptom.** A gateway answered a PUT with 303 and a maintenance page. The checkpoint was confirmed, and the resume
did not find it.

**Cause.** obstore follows the redirect with a GET, and accepts any 200 with an ETag. It has no setting for redirects.

**Fix.** An ETag that equals the body's MD5 digest proves the write. Any other write is read back: up to 1 MiB by
content, since the gateway may redirect that read too, and above by size and ETag. A mismatch is retried like a lost
response. This costs one digest per write, a copy in memory of a file of up to 8 MiB, and one request per multipart
upload and per write on a store with other ETags. A redirected bulk deletion on S3 fails to parse and is retried. A
single DELETE, as on GCS, is not read back by the store; takedowns read their own deletions back.

**Test.** `tests/storage/test_redirects.py::test_redirected_write_is_repeated` and
`test_redirected_create_does_not_win_against_another_writer`
