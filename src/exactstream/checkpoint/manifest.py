"""The manifest: every split's cursor and ranges at one step."""

from collections.abc import Callable

from msgspec import Struct
from msgspec.structs import replace

from exactstream.checkpoint.encoding import ObjectReference, PendingObjects, read_referenced_object
from exactstream.checkpoint.names import MANIFEST_DIRECTORY, SETTINGS_DIRECTORY
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.errors import ConfigurationError, DamagedCheckpointError
from exactstream.order.changes import (
    check_consumed_batch_sizes,
    check_consumed_weights,
    has_new_schedule,
)
from exactstream.order.live_weights import WeightChange, merge_recorded_changes
from exactstream.order.settings import JobSettings
from exactstream.order.state import ORDER_VERSION, JobState
from exactstream.storage import Store


class SettingsChange(Struct, frozen=True):
    """`settings` apply from `step` on."""

    step: int
    settings: JobSettings
    # The preceding list of changes. It is a separate object, so that manifests do not grow.
    earlier_changes: ObjectReference | None = None
    schedule_step: int | None = None  # That of the resumed `Checkpoint`.

    @property
    def weight_step(self) -> int:
        """The step from which the weight schedules of `settings` apply."""
        return self.step if self.schedule_step is None else self.schedule_step


class Manifest(Struct, frozen=True):
    order_version: int
    world_size: int  # Rank `s % world_size` reported the cursors of split `s`.
    settings_changes: list[SettingsChange]
    state: JobState

    @property
    def settings(self) -> JobSettings:
        """The settings of the run that saved the manifest."""
        return self.settings_changes[-1].settings


def read_manifest(store: Store, entry: CheckpointEntry) -> Manifest:
    manifest = read_referenced_object(store, entry.manifest, Manifest)
    if not 1 <= manifest.order_version <= ORDER_VERSION:
        raise DamagedCheckpointError(
            f"checkpoint {entry.checkpoint_id} has order version {manifest.order_version}; "
            f"this release implements versions 1 to {ORDER_VERSION}"
        )
    return manifest


def read_settings_changes(store: Store, manifest: Manifest) -> list[SettingsChange]:
    """Return every change of settings from step 0 to `manifest`, with one read for each."""
    changes = manifest.settings_changes
    while reference := changes[0].earlier_changes:
        earlier = read_referenced_object(store, reference, list[SettingsChange])
        changes = [*earlier, replace(changes[0], earlier_changes=None), *changes[1:]]
    return changes


def read_changes_until(store: Store, manifest: Manifest, step: int) -> list[SettingsChange]:
    """Return the `settings_changes` that an ancestor of `manifest` at `step` would continue."""
    changes = manifest.settings_changes
    while changes[0].step > step and (reference := changes[0].earlier_changes):
        changes = read_referenced_object(store, reference, list[SettingsChange])
    return [change for change in changes if change.step <= step]


def create_settings_change(
    store: Store,
    entry: CheckpointEntry,
    manifest: Manifest,
    settings: JobSettings,
    read_live_changes: Callable[[], list[WeightChange]],
) -> SettingsChange:
    """Return the change of a run that resumes `entry` with `settings`.

    Its schedules may state the job's live weights for the consumed steps, or omit them.

    Raises:
        ConfigurationError: A schedule has other values for consumed steps than the job had.
    """
    change = SettingsChange(entry.step, settings, schedule_step=entry.schedule_step)
    if has_new_schedule(settings, manifest.settings):
        changes = read_settings_changes(store, manifest)
        history = {earlier.step: earlier.settings for earlier in changes}
        check_consumed_batch_sizes(settings, history, change.step, entry.skipped_steps)
        history = {earlier.weight_step: earlier.settings for earlier in changes}
        consumed = (change.weight_step, entry.skipped_steps)
        try:
            check_consumed_weights(settings, history, *consumed)
        except ConfigurationError:
            if not (number := manifest.state.phase.live_weights.number):
                raise
            live = [c for c in read_live_changes() if c.number <= number]
            history = {step: merge_recorded_changes(s, live) for step, s in history.items()}
            check_consumed_weights(settings, history, *consumed)
    return change


def add_manifest(
    objects: PendingObjects, object_id: str, manifest: Manifest
) -> tuple[ObjectReference, SettingsChange]:
    """Add `manifest` to `objects`, with all but its last change of settings in a separate object.

    Returns the manifest's reference, and the one change that later manifests must repeat.
    """
    *earlier, change = manifest.settings_changes
    if earlier:
        reference = objects.add_object(f"{SETTINGS_DIRECTORY}/{object_id}", earlier)
        change = replace(change, earlier_changes=reference)
    manifest = replace(manifest, settings_changes=[change])
    return objects.add_object(f"{MANIFEST_DIRECTORY}/{object_id}", manifest), change
