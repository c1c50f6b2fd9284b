"""Draws the changes that a job can go through, for the model's tests and the simulator."""

from msgspec.structs import replace

WEIGHTS = (0.1, 1.0, 3.0)


def draw_changes(generator, steps, values):
    """Return up to three pairs of one of `steps` and one of `values`."""
    selected = sorted(generator.sample(steps, generator.randint(0, 3)))
    return tuple((step, generator.choice(values)) for step in selected)


def draw_schedules(generator, settings, steps, max_batch_size, order_version):
    """Add changes of the batch size and the weights. The first source is never paused."""
    sources = settings.sources
    if settings.is_mixture and order_version > 1:
        sources = tuple(
            replace(s, weight_changes=draw_changes(generator, steps, WEIGHTS + (0.0,) * (i > 0)))
            for i, s in enumerate(sources)
        )
    changes = draw_changes(generator, steps, range(1, max_batch_size + 1))
    return replace(settings, sources=sources, batch_size_changes=changes)


def draw_whole_rows(generator, packing):
    """Keep rows whole, and draw what happens to the overlong ones."""
    overlong_rows = generator.choice(["split", "split", "split", "truncate", "reject"])
    return replace(packing, split_documents=False, overlong_rows=overlong_rows)


def draw_item_format(generator, settings, max_sequence_length, scale=1):
    """Sometimes replace `sequence_length`."""
    if settings.packing and generator.random() < 0.25:
        sequence_length = generator.randint(1, max_sequence_length) * scale
        return replace(settings, packing=replace(settings.packing, sequence_length=sequence_length))
    return settings


def draw_row_changes(generator, settings, exclusion_levels):
    """Draw the columns, filters and transform version, and sometimes raise `exclusion_levels`."""
    sources = []
    for source in settings.sources:
        level = exclusion_levels.get(source.name, 0) + (generator.random() < 0.15)
        exclusion_levels[source.name] = level = min(level, 4)
        columns = ("text",) if generator.random() < 0.15 else None
        has_filter, key = generator.random() < 0.25, str(level or "")
        sources.append(replace(source, columns=columns, has_filter=has_filter, exclusion_key=key))
    return replace(
        settings,
        sources=tuple(sources),
        transform_version=generator.choice([None, None, None, "v1", "v2"]),
        accepted_transform_versions=(None, "v1", "v2"),
    )


def add_schedule_entry(generator, settings, step, max_batch_size):
    """Give `step` an entry in the schedule of the batch size, or of one weight of a mixture."""

    def add_entry(changes, value):
        return tuple(sorted((dict(changes) | {step: value}).items()))

    if not settings.is_mixture or generator.random() < 0.3:
        changes = add_entry(settings.batch_size_changes, generator.randint(1, max_batch_size))
        return replace(settings, batch_size_changes=changes)
    sources = list(settings.sources)
    index = generator.randrange(len(sources))
    changes = add_entry(sources[index].weight_changes, generator.choice(WEIGHTS))
    sources[index] = replace(sources[index], weight_changes=changes)
    return replace(settings, sources=tuple(sources))
