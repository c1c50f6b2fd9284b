# An Azure SAS token reached another origin

- **Found by:** a model that tested storage. It was a known issue.
- **Symptom:** an endpoint redirected a request, and the other origin got the token in `Referer`.
- **Cause:** the token is a query, and obstore has no setting for that header or for redirects.
- **Fix:** with a SAS token and an endpoint that is not one of Microsoft's HTTPS hosts, a second client sends the requests
  with urllib. Confining obstore to one host through `proxy_excludes` was rejected, because that ignores ports and replaces
  the user's proxy.
- **Cost:** such an endpoint gets one connection per request, and one request per deleted object. Microsoft's hosts keep
  obstore, on the assumption that they do not redirect.
- **Tests:** `tests/storage/test_azure_sas.py`, and `test_other_origin_gets_no_azure_sas_token` in
  `tests/storage/test_redirects.py`. The cases of `tests/storage/test_store_contract.py` were also run once on Azurite
  with a SAS token. Nothing was run on Azure itself.
