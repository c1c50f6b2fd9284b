"""Settings that exceed the size limit of a connection's first message."""

import pytest

from exactstream import Loader, LoaderOptions, TimeoutOptions
from exactstream.errors import ConfigurationError


@pytest.fixture
def arguments(arguments):
    return arguments | {
        "world_size": 2,
        "accepted_transform_versions": [f"{index:01000}" for index in range(1500)],
        "options": LoaderOptions(timeouts=TimeoutOptions(join_seconds=60)),
    }


def test_workers_with_large_settings_join_and_reconnect(arguments):
    loaders = [Loader(**arguments, rank=rank) for rank in range(2)]
    with loaders[0], loaders[1]:
        network = loaders[1]._run._network
        network.call_soon(network.session.channel.connection._transport.abort)
        futures = [loader.save_checkpoint(after_batch=next(loader)) for loader in loaders]
        assert [future.result().step for future in futures] == [1, 1]


def test_difference_between_large_settings_is_named(arguments):
    for loader in [Loader(**arguments, rank=rank, seed=rank) for rank in range(2)]:
        with pytest.raises(ConfigurationError, match="seed mismatch: rank 0 has 0, rank 1"), loader:
            pass
