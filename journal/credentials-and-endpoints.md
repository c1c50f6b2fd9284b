# Credentials and endpoints

0.1 had one set of storage settings for all locations, and one failed credential refresh ended a job. Everything
below was run against MinIO and loopback servers, never against a cloud provider.

## Settings for each location

| Option | Result |
|---|---|
| An options argument beside each location | Not built. An index names its data location, so that location has no argument to stand beside. Each command would need several flags that hold secrets. |
| A location object that carries its options | Not built. It has the same gap, and puts secrets in a value that is logged and stored. |
| **A table from URL prefix to settings, read in `open_store`** | No caller changed. A TOML file gives the same table to commands and child processes. |

The cost: one URL cannot mean two servers in one process. An entry replaces the general settings, because merging
would send one server's session token to another. The environment leaked in the same way: a probe showed that obstore
prefers the environment's Azure account key to a configured SAS token, so the credential type is now set explicitly.

## What to retry

A list of transient codes, as botocore has, covers throttling but not a token file that is briefly stale or a
gateway's bare 404. Retrying every 4xx would turn a mistyped key into a wait of ten minutes. The client therefore
uses the list until the bucket has accepted one request. That proves the configuration, and afterwards any failure to
fetch credentials, any rejection of them and any 400, 403 or 404 without a store's error code is retried. `AccessDenied` from
the store is not, because keys that can read may lack the permission to write.

Retrying is not enough: obstore keeps credentials until their stated expiry and cannot be told to drop them. A
rejection builds new obstore clients, or resolves the profile again, at most once a second.

MinIO's temporary credentials last at least 15 minutes, so the tests have a server that issues credentials for 2 s,
verifies signatures and forwards to MinIO. One job with two workers met 16 failed refreshes and 14 rejected
requests, another 11 and 27. Both verified, and no checkpoint was refused.

## Wrong guesses

- obstore's boto3 provider looked sufficient. It overrides `AWS_REGION`, and has no timeout for `credential_process`.
  botocore 1.45 also keeps returning expired credentials for 60 to 90 s after a failed refresh, unless the session is replaced.
- botocore logs STS responses at the debug level, and the standard error of a failed `credential_process` as a warning.
  Its records from the thread that fetches credentials are dropped.
- A server that ignores `Range` was assumed to give `NotSupportedError`. Only the HTTP client does that. With the GCS
  client, the error counted as transient and was retried until the timeout.

Importing `botocore.session` took 0.27 s with the interpreter's start, so literal keys are still read without it.

## The order of the sources

The order was first written from the documentation. botocore's resolver differs in two places, and in both a job
had another identity than the AWS CLI beside it. A profile that assumes a role comes before the environment's web
identity. And `AWS_CONTAINER_CREDENTIALS_FULL_URI` needs no token file; without one, obstore goes on to the instance
role, so botocore now fetches those credentials. A test compares five sources and each pair of them with botocore.

`AWS_PROFILE` still overrides `AWS_DEFAULT_PROFILE`, although botocore 1.45 prefers the latter: reversing that would
change the identity of running jobs. A web identity must be wholly in the environment or wholly in the profile.
