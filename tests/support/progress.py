"""Saves for tests that count every returned batch as trained, and do not keep the last one."""

from exactstream import Batch


def get_last_batch(loader):
    """Return a batch without rows at the position of the last one returned, or None before it."""
    if loader._backend.last_batch_boundary is None:
        return None
    batch = Batch.__new__(Batch)
    batch._boundary, batch._owner = loader._backend.last_batch_boundary, loader._backend.batch_owner
    batch._boundary_reference = loader._run.boundary_references.current
    return batch


def save_progress(loader, metadata=None, **options):
    return loader.save_checkpoint(metadata, after_batch=get_last_batch(loader), **options)


def save_state(loader):
    return loader.state_dict(after_batch=get_last_batch(loader))
