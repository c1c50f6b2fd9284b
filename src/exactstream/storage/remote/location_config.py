"""Selection of the endpoint and credentials for one URL."""

import os
import re
from collections.abc import Mapping
from dataclasses import replace

from exactstream.errors import ConfigurationError
from exactstream.storage.base import Config, StorageOptions, check_location_configs
from exactstream.storage.urls import StoreUrl, parse_url

CONFIG_FILE_VARIABLE = "EXACTSTREAM_STORAGE_CONFIG"


def select_location_options(url: StoreUrl, options: StorageOptions) -> StorageOptions:
    """Return `options` with only the `config` that applies to `url`.

    An entry replaces `options.config` as a whole, so that no credential of one server is sent to
    another.

    Raises:
        ConfigurationError: The file that `EXACTSTREAM_STORAGE_CONFIG` names is absent or invalid.
    """
    config: Mapping[str, str | bool] = options.config
    prefix_length = 0
    # Of equal prefixes, the later one is used.
    for text, entry in (*_read_config_file().items(), *options.location_configs.items()):
        prefix = parse_url(text)
        if prefix.contains_url(url) and len(prefix.key_prefix) >= prefix_length:
            config, prefix_length = entry, len(prefix.key_prefix)
    return replace(options, config=config, location_configs={})


def _read_config_file() -> dict[str, Config]:
    if not (path := os.environ.get(CONFIG_FILE_VARIABLE)):
        return {}
    import tomllib

    name = f"{CONFIG_FILE_VARIABLE}={path}"
    try:
        with open(os.path.expanduser(path), encoding="utf-8-sig") as file:
            tables = tomllib.loads(file.read())
    except OSError as error:
        raise ConfigurationError(f"cannot read {name}: {error.strerror}") from None
    except ValueError as error:
        # The parser's message can quote the file, which holds credentials.
        position = "".join(re.findall(r" \(at line \d+, column \d+\)$", str(error)))
        raise ConfigurationError(f"{name} is not valid TOML{position}") from None
    return check_location_configs(name, tables)
