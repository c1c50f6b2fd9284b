"""The sample rows of the functions that a run has added or changed since its checkpoint."""

from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.names import SAMPLE_DIRECTORY
from exactstream.errors import DamagedCheckpointError
from exactstream.order.state import Samples
from exactstream.storage import Store


def write_run_samples(store: Store, run_number: int, samples: Samples) -> None:
    store.write_object(_get_object_name(run_number), encode_object(samples))


def read_run_samples(store: Store, run_number: int) -> Samples:
    """The result is empty for a run before format 4, and can be for one that delivered no step."""
    try:
        return read_object(store, _get_object_name(run_number), Samples)
    except (FileNotFoundError, DamagedCheckpointError):
        return {}


def _get_object_name(run_number: int) -> str:
    return f"{SAMPLE_DIRECTORY}/{run_number:012d}"
