"""The coordinator of elastic groups. It opens no socket or file, so a simulator can drive it."""

from exactstream.elastic.coordinator.coordinator import GroupCoordinator

__all__ = ["GroupCoordinator"]
