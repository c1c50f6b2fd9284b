"""Lets workers join that opened an index before and after a rebuild."""

from msgspec.structs import replace

from exactstream.coordination.messages import RunSettings

_BUILD_FIELDS = (
    "fingerprint",
    "row_count",
    "block_count",
    "decoded_byte_count",
    "has_shuffled_copy",
    "partitions",
)


def align_builds(settings: RunSettings, expected: RunSettings) -> RunSettings:
    """Return `settings` with the build of `expected` for each source in the same index location.

    Every worker opens the builds of its assignment, whichever was the latest in its constructor.
    Locations need not be equal, because workers may have their own copies of an index.
    """
    job, sources = settings.job, list(settings.job.sources)
    pairs = zip(settings.index_locations, expected.index_locations, strict=False)
    for index, (location, expected_location) in enumerate(pairs):
        other = expected.job.sources[index]
        if location == expected_location and sources[index].fingerprint != other.fingerprint:
            fields = {name: getattr(other, name) for name in _BUILD_FIELDS}
            sources[index] = replace(sources[index], **fields)
            job = replace(job, default_split_count=expected.job.default_split_count)
    job = replace(job, sources=tuple(sources))
    return replace(settings, job=job, index_locations=expected.index_locations)
