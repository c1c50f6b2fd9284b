"""Azure settings that keep the environment's account from overriding a location's own."""

import os
import re

from exactstream.storage.base import Config

# obstore chooses a credential by its kind, whether it comes from `config` or from the environment.
_CREDENTIAL_TYPES = {
    r"(bearer_)?token": "bearer_token",
    r"(account|access|master)_key": "access_key",
    r"federated_token_file": "workload_identity",
    r"client_secret": "client_secret",
    r"sas_(key|token)": "sas_token",
}


def resolve_azure_config(host: str, explicit: Config) -> Config:
    """Return obstore's settings. `host` is the account's host in an abfss URL, or ""."""
    config = dict(explicit)
    keys = {re.sub(r"^azure_(storage_)?", "", key.lower()): key for key in explicit}
    for pattern, credential_type in _CREDENTIAL_TYPES.items():
        if "credential_type" not in keys and any(re.fullmatch(pattern, key) for key in keys):
            config.setdefault("credential_type", credential_type)
    if account := host.partition(".")[0]:
        config[keys.get("account_name", "account_name")] = account
        endpoint_key = keys.get("endpoint", "endpoint")
        endpoint = str(config.get(endpoint_key, os.environ.get("AZURE_STORAGE_ENDPOINT", "")))
        if match := re.fullmatch(r"(https?://)\w+(\.(blob|dfs)\.core\.windows\.net/?)", endpoint):
            config[endpoint_key] = f"{match[1]}{account}{match[2]}"
    return config
