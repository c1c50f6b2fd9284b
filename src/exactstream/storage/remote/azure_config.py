"""Selects the account, the credential and the client of an Azure location."""

import os
import re

from exactstream.storage.base import Config
from exactstream.storage.remote.s3_config import is_true

# obstore chooses a credential by its kind, whether it comes from `config` or from the environment.
_CREDENTIAL_TYPES = {
    r"(bearer_)?token": "bearer_token",
    r"(account|access|master)_key": "access_key",
    r"federated_token_file": "workload_identity",
    r"client_secret": "client_secret",
    r"sas_(key|token)": "sas_token",
}
# Microsoft's hosts, which TLS authenticates. Any other endpoint may be a gateway that redirects.
_SERVICE_ENDPOINT_PATTERN = (
    r"(?i)https://[\w.-]+\.(core\.(windows\.net|usgovcloudapi\.net|chinacloudapi\.cn)"
    r"|fabric\.microsoft\.com)(:443)?(/.*)?"
)


def find_gateway_sas(container: str, config: Config) -> tuple[str, str, Config] | None:
    """Return the container's URL, the SAS token and all settings, if a gateway gets that token."""
    environment = {name: value for name, value in os.environ.items() if name.startswith("AZURE_")}
    settings: Config = {
        re.sub(r"^(azure_)?(storage_)?", "", name.lower()).replace("sas_key", "sas_token"): value
        for name, value in (*environment.items(), *config.items())
        if value != ""
    }
    types = (t for p, t in _CREDENTIAL_TYPES.items() if any(re.fullmatch(p, k) for k in settings))
    credential_type = settings.get("credential_type", "auto")
    if credential_type == "auto":
        credential_type = next(types, "")
    endpoint = str(settings.get("endpoint", ""))
    if is_true(settings.get("use_emulator")):
        endpoint = os.environ.get("AZURITE_BLOB_STORAGE_URL", "http://127.0.0.1:10000").rstrip("/")
        endpoint += f"/{settings.get('account_name', 'devstoreaccount1')}"
    if (
        credential_type != "sas_token"
        or "sas_token" not in settings
        or is_true(settings.get("skip_signature"))
        or not endpoint
        or re.fullmatch(_SERVICE_ENDPOINT_PATTERN, endpoint)
    ):
        return None
    return f"{endpoint.rstrip('/')}/{container}", str(settings["sas_token"]), settings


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
