"""What a `Loader` opens once and passes to each of its runs."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from exactstream.index.exclusions import ExclusionRequest
from exactstream.options import LoaderOptions
from exactstream.order.steps import Step
from exactstream.pipeline.launcher import PipelineLauncher
from exactstream.pipeline.settings import PipelineSettings
from exactstream.runtime.configuration import Topology
from exactstream.storage import Store


@dataclass(frozen=True)
class LoaderResources:
    pipeline: PipelineSettings
    launcher: PipelineLauncher
    collate_step: Callable[[Step], Any] | None
    topology: Topology
    options: LoaderOptions
    checkpoint_store: Store | None
    saves_checkpoints: bool
    supersede: bool
    exclusion_requests: Mapping[str, ExclusionRequest]

    def close(self) -> None:
        self.launcher.close()
        for index in self.pipeline.indexes.values():
            index.close()
        if self.checkpoint_store:
            self.checkpoint_store.close()
