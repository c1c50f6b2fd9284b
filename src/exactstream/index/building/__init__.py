"""The tasks and phases of a build, which `exactstream.index.building.build` starts."""
