# Lance, partition columns and hf://

The index describes files, and each of these sources has rows that depend on more than one file. None of the rejected options was built.

## Lance

A fragment's rows depend on several data files, a deletion file and the manifest's schema.

| Option | Result |
|---|---|
| Read each `.lance` file alone | It gives deleted rows and old column names, and splits a row after `add_columns`. |
| Open the remote table with the library | It has its own client, so credentials, retries and `hf://` would be configured twice. |
| Give the library a local table with one fragment | Chosen. Links cost nothing on a file system, and a remote fragment passes through `TMPDIR` once. |

The fragment's first data file stands for it. Its version covers the fragment's metadata and the schema, but not the manifest's name, so
an append or a deletion rescans only the fragments that changed. The library raises the same types for damage and for storage faults, so
`allow_damaged` never drops a fragment.

## Partition columns

A value is stored in each block's context, without an extent, so reading in place costs no further request. The values enter the rows'
digests, which lets `key_columns` name them. Adding them to an existing index would therefore change every file's identity, and with it
subsets and takedowns. An index keeps the choice of its first build instead.

## The Hub

- A branch is resolved when the store opens, and its location then names the commit. A file's version is its Git object ID, and its version key omits the
  commit, so a rebuild after a push reads only changed files.
- Each download is a redirect, whose rate the Hub limits. A Parquet scan reads about 1 MiB a request, so the store reuses the signed URL until it fails.
- `HfApi.list_repo_tree` has no timeout, and the library's default headers fetch a list from the public Hub whatever the endpoint. The store
  calls its `paginate` with a timeout and only the token.
- Downloads use urllib, because httpx logs each signed URL at level INFO. That costs a connection per request.
- Endpoint and token come only from the library's variables. `StorageOptions.config` usually names the index's S3 server, which would have received the token.

All of this ran only against a local server that follows the documented API. The library's own `HfFileSystem` also reads from that server.
