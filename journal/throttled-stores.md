# Throttled stores, and a large data location

Each was measured against a local mock of S3.

| Problem | Before | Change | After |
|---|---|---|---|
| A server answers 429 for 12 s. Each concurrent read had its own backoff. | About 200 requests | One backoff per bucket and process, from the eighth rejection in a row | 17 |
| An upload's completion and its abort each get one 503. An upload of one part had no retries of single requests. | Each part sent twice, and each first upload left open | obstore retries for half of `request_timeout_seconds`. A timeout still returns to the store, which lengthens the next one. | One part, no open upload |
| The check of 4 original files beside 50,000 other objects | The whole data location is listed. | At most 32 directories that hold the files | 2 listing requests |
| STS answers `InvalidIdentityToken` once. | `StorageError` | It is retried, so a token that is really invalid now fails after `retry_timeout_seconds`. | The job runs. |

`Retry-After` itself is not honored, because obstore exposes no header of a failed response. Status 503 gets no shared backoff:
S3 sends it for one prefix, and reads of the others should continue.
