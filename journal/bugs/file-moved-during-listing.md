# A file that moved during a listing was omitted or listed twice

- **Found by:** models that tested storage and followed leads. Both were known issues.
- **Symptom:** an index lacked a file that had moved during both walks of a file system. A file that moved by copy and delete
  was listed under both names. In a bucket, one move to an earlier page was enough to omit an object.
- **Cause:** no walk of a tree and no listing of several pages is atomic.
- **Fix:** a build lists a file system until one walk finds every directory with the change time of the previous walk. That
  walk then shows one moment. A directory is read again one clock tick after a new change time, since two changes can share
  one. Unchanged directories are not read again, so a short pause of a writer is enough. The library's other listings are unchanged, because a live checkpoint location never pauses.
- **Unrelated writers:** the first version failed a static corpus beside a busy hidden or excluded directory, as a model that
  tested the fix found. Once six walks have the same selectable files, only directories with such a file count. A file
  that hides from all six, by moves among other directories, is omitted.
- **Buckets and FUSE:** they have no reliable change times. The listing is repeated until no name of the previous one has
  vanished. A bucket is listed at least three times, which covers two moves, and FUSE is walked four times.
- **No complete fix exists:** a response covers at most 1,000 consecutive keys. If the object leaves that range before each request,
  all responses equal those of an unchanged bucket without it, whatever is requested. More listings only raise the number of moves.
  That no program renames data files during a listing is therefore an assumption of the guarantees.
- **Cost:** 20 ms, or 1 s on a file system with whole seconds. A bucket with 1,000 objects or more is listed three times. A directory
  of data files that changes without a pause fails the build after `retry_timeout_seconds`.
- **Tests:** `tests/storage/test_listings.py`: `test_file_that_moves_during_every_walk_is_listed`,
  `test_file_that_moves_by_copy_and_delete_is_listed_once` and `test_object_that_moves_to_an_earlier_page_is_listed`.
  `test_object_that_moves_during_two_listings_is_listed` has two moves. Three defeated the same server.
