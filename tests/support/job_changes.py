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


def draw_item_format(generator, settings, max_sequence_length):
    """Sometimes replace `sequence_length` or `columns`."""
    if settings.packing and generator.random() < 0.25:
        sequence_length = generator.randint(1, max_sequence_length)
        return replace(settings, packing=replace(settings.packing, sequence_length=sequence_length))
    if generator.random() < 0.15:
        sources = tuple(replace(source, columns=("text",)) for source in settings.sources)
        return replace(settings, sources=sources)
    return settings
