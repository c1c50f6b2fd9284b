"""What a user does to a job. Each operation is valid in every state, so any can be removed."""

from dataclasses import replace

from exactstream import fork_checkpoint, roll_back_to_checkpoint
from exactstream.errors import ConfigurationError
from tests.histories import oracle
from tests.histories.arguments import SourceArguments
from tests.histories.corpus import SUBSETS
from tests.histories.resharding import check_resharded_corpus

TRAINING_SUBSETS = [range(1), range(1, 2), range(2)]


def run_steps(job, random):
    job.run_steps(random, random.choice([0, 1, 3, 4, 5, 6, 8, 12, 20]))


def finish_job(job, random):
    for source in job.sources.values():
        source.is_omitted = False
        if not all(source.weights.values()):
            source.weights = {0: 1}
    job.run_steps(random, None)


def choose_source(job, random):
    return job.sources[random.choice(list(job.sources))]


def draw_schedule(job, random, values):
    """Return a constant, or a schedule with entries soon after the latest checkpoint."""
    first_number = job.lineage.states[-1].step_count + 1
    numbers = random.sample(range(first_number, first_number + 10), random.choice([0, 0, 1, 2]))
    return {number: random.choice(values) for number in [0, *numbers]}


def change_batch_size(job, random):
    job.batch_sizes = draw_schedule(job, random, range(1, 14))


def change_weight(job, random):
    job.is_mixture = True
    choose_source(job, random).weights = draw_schedule(job, random, [0, 0.5, 1, 2, 5])


def change_sequence_length(job, random):
    job.sequence_length = job.sequence_length and random.choice([5, 8, 16, 24, 40])


def change_filter(job, random):
    source = choose_source(job, random)
    source.filter_divisor = random.choice([None, 5, 7])
    if source.filter_divisor not in (None, source.versioned_divisor):
        source.versioned_divisor = source.filter_divisor
        job.transform_version += 1


def add_epoch(job, random):
    source = choose_source(job, random)
    source.epoch_count = min(3, source.epoch_count + 1)


def toggle_source(job, random):
    source = choose_source(job, random)
    source.is_omitted = not source.is_omitted


def add_source(job, random):
    builds = job.corpora.builds
    is_new = not builds or random.random() < 0.4
    corpus_index = job.corpora.create_corpus(random) if is_new else random.randrange(len(builds))
    has_validation_set = job.corpora.has_validation_set[corpus_index]
    job.is_mixture |= bool(job.sources)
    job.sources[f"source-{len(job.sources)}" if job.sources else "default"] = SourceArguments(
        corpus_index,
        builds[corpus_index][-1].index_location,
        random.choice(TRAINING_SUBSETS) if has_validation_set else range(len(SUBSETS)),
        epoch_count=random.choice([1, 1, 2]),
        filter_divisor=random.choice([None, None, None, 5]),
    )


def add_consumed_source(job, random):
    """Expect the refusal of a new name for consumed rows, in any build of their corpus."""
    original = choose_source(job, random)
    build = job.corpora.builds[original.corpus_index][-1]
    lineage, state = job.lineage, job.lineage.states[-1]
    consumed = {token.marker for token in oracle.collect_tokens(lineage.steps[: state.step_count])}
    consumed -= lineage.excluded_markers
    for source in job.sources.values():
        consumed -= set(source.list_excluded_markers(build))
    if not consumed & job.corpora.subset_table.select_markers(build, original.subset_indexes):
        return
    job.is_mixture = True
    job.sources["repeated"] = SourceArguments(
        original.corpus_index, build.index_location, original.subset_indexes, allows_repeats=False
    )
    try:
        job.run_steps(random, 1)
    except ConfigurationError as error:
        if "allow_repeated_rows" not in str(error):
            raise
        job.counts["refused_repeats"] += 1
        del job.sources["repeated"]
    else:
        raise oracle.ViolationError("consumed rows were accepted", "under the name 'repeated'")


def exclude_file(job, random):
    """Keep the oldest file of each corpus, since a source without rows is invalid."""
    name = random.choice(list(job.sources))
    _, *first_markers = sorted(file.first_marker for file in job.get_build(name).files)
    job.sources[name].excluded_files.add(random.choice(first_markers))


def exclude_rows(job, random):
    """Prefer the rows around the latest checkpoint, which may be partly delivered or skipped."""
    name, step_count = random.choice(list(job.sources)), job.lineage.states[-1].step_count
    nearby_steps = job.lineage.steps[max(0, step_count - 1) : step_count + 3]
    markers = sorted({token.marker for token in oracle.collect_tokens(nearby_steps)})
    markers += [row.marker for row in random.sample(job.get_build(name).list_rows(), 15)]
    job.sources[name].excluded_markers.update(random.sample(markers, random.randint(1, 12)))
    job.sources[name].compiles_exclusions = random.random() < 0.5


def omit_exclusions(job, random):
    source = choose_source(job, random)
    source.excluded_files, source.excluded_markers = set(), set()


def delete_excluded_file(job, random):
    if job.lineage.excluded_files:
        job.corpora.delete_file(random.choice(sorted(job.lineage.excluded_files)))
        deleted_files = job.corpora.deleted_files
        job.other_lineages = [o for o in job.other_lineages if deleted_files <= o.excluded_files]


def rebuild_index(job, random):
    job.corpora.rebuild_index(random, choose_source(job, random).corpus_index)
    check_resharded_corpus(job, random, random.choice(list(job.sources)))


def choose_ancestors(lineage, random):
    """Return the states up to a recent checkpoint."""
    return lineage.states[: max(2, len(lineage.states) - random.choice([0, 0, 1, 1, 2, 3, 6]))]


def roll_back(job, random):
    lineage = job.lineage
    if len(lineage.states) == 1:
        return
    states = choose_ancestors(lineage, random)
    state, skip_steps = states[-1], None
    if len(states) < len(lineage.states):
        lineage.skipped_numbers = frozenset()
        lineage.abandoned_branch = (lineage.states, lineage.steps)
    if state.step_count < len(lineage.steps) and random.random() < 0.85:
        start = random.randrange(state.step_count, len(lineage.steps))
        stop = min(len(lineage.steps), start + random.randint(1, 4))
        skip_steps = range(start, stop)
        skips = {
            step.number: step.get_original_tokens().union(state.skips.get(step.number, ()))
            for step in lineage.steps[start:stop]
        }
        lineage.skipped_numbers |= set(skip_steps)
        replay_stop = max((n + 1 for n in skip_steps if skips[n] != state.skips.get(n)), default=0)
        replayed_steps = lineage.steps[state.step_count : replay_stop]
        builds = {}
        for number, tokens in skips.items():
            steps = lineage.steps[state.step_count : number + 1]
            sources = (pair for step in steps for pair in step.settings.sources.items())
            branch_builds = {name: source.build for name, source in sources}
            origin_id, skip_builds = job.skip_builds.get((number, tokens), (None, {}))
            if number not in steps[-1].skips:
                origin_id, skip_builds = state.checkpoint_id, branch_builds
            elif origin_id != state.checkpoint_id and tokens != state.skips.get(number):
                # A skip that is repeated at an ancestor also has the order of the present branch.
                origin_id, skip_builds = state.checkpoint_id, branch_builds | skip_builds
            job.skip_builds[number, tokens] = origin_id, skip_builds
            builds |= skip_builds
        states[-1] = state._replace(
            builds=builds | dict(state.builds),
            skips=dict(state.skips) | skips,
            replayed_steps=(*state.replayed_steps, *replayed_steps),
        )
        job.counts["skipped_tokens"] += sum(map(len, skips.values()))
    lineage.states = states
    job.call_api(
        roll_back_to_checkpoint, lineage.location, state.checkpoint_id, skip_steps=skip_steps
    )


def undo_rollback(job, random):
    lineage = job.lineage
    if lineage.abandoned_branch:
        (states, steps), lineage.abandoned_branch = lineage.abandoned_branch, None
        current_states = {state.checkpoint_id: state for state in lineage.states}
        lineage.states = [current_states.get(state.checkpoint_id, state) for state in states]
        lineage.steps, lineage.skipped_numbers = steps[: states[-1].step_count], frozenset()
        job.call_api(roll_back_to_checkpoint, lineage.location, states[-1].checkpoint_id)


def fork_job(job, random):
    origin = job.lineage
    if len(origin.states) == 1:
        return
    states = choose_ancestors(origin, random)
    job.counts["forks"] += 1
    location = job.directory / f"fork-{job.counts['forks']}"
    job.call_api(fork_checkpoint, origin.location, states[-1].checkpoint_id, location)
    steps = origin.steps[: states[-1].step_count]
    job.lineage = replace(origin, location=location, states=[states[0], states[-1]], steps=steps)
    job.lineage.abandoned_branch = None
    job.other_lineages.append(origin)


def switch_location(job, random):
    if job.other_lineages:
        job.other_lineages.append(job.lineage)
        job.lineage = job.other_lineages.pop(0)


OPERATION_WEIGHTS = {
    run_steps: 14,
    roll_back: 7,
    undo_rollback: 1,
    change_batch_size: 3,
    change_weight: 3,
    change_sequence_length: 2,
    change_filter: 1,
    add_epoch: 1,
    toggle_source: 1,
    add_source: 3,
    add_consumed_source: 1,
    exclude_file: 2,
    exclude_rows: 3,
    omit_exclusions: 2,
    delete_excluded_file: 1,
    rebuild_index: 3,
    fork_job: 2,
    switch_location: 1,
    finish_job: 0.5,
}
