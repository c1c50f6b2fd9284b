"""A job of about 30 steps, so that most changes are near a skip, a tail or the job's end."""

import itertools
import random
from collections import Counter

import exactstream
from tests.promises import corpus
from tests.promises.assignment_checks import AssignmentChecker
from tests.promises.schedules import checks
from tests.promises.schedules.launch import VERSIONS, Arguments, Branch, run_launch

BATCH_SIZES = (3, 4, 6, 8, 12)
SEQUENCE_LENGTHS = (5, 8, 16)
UNREACHED_STEP = 10_000  # Its weights apply early, so that paused sources finish too.


class Job:
    def __init__(self, seed, directory):
        self.generator, self.directory, self.counts = random.Random(seed), directory, Counter()
        choose = self.generator.choice
        names, self.rows = choose([["default"], ["a", "b"], ["a", "b", "c"]]), {}
        ending_name = choose([None, "b"])
        self.source_keywords = {
            name: {
                "index_location": self.add_source(name),
                "epoch_count": choose([1, 2, 3]),
                "ends_job": name == ending_name,
            }
            for name in names
        }
        if ending_name in names and seed % 4 == 0:
            self.source_keywords["a"]["epoch_count"] = None
        self.loader_keywords = {
            "checkpoint_location": directory / "checkpoints",
            "seed": seed,
            "shuffle": seed % 7 != 6,
            "split_count": choose([1, 4, 6, 12, 24]),
            "drop_last": len(names) == 1 and choose([False, True]),
            "max_bad_row_fraction": 0.9,
        }
        self.split_documents = choose([True, True, False])
        schedules = {None: {0: choose(BATCH_SIZES)}}
        if len(names) > 1:
            schedules |= {name: {0: choose([1, 3]), UNREACHED_STEP: 1} for name in names}
        length = choose([None, None, *SEQUENCE_LENGTHS])
        self.arguments = Arguments(schedules, length, VERSIONS[0])
        self.parent = self.branch = Branch({}, {}, [])
        self.saved_branches, self.assignment_checker = {}, AssignmentChecker()

    def add_source(self, name):
        generator, rows = self.generator, self.rows.setdefault(name, [])
        for row_index in range(generator.randint(35, 70)):
            key = (100 * len(self.rows) + row_index) * corpus.MAX_TOKEN_COUNT
            token_count = min(int(5 * generator.paretovariate(1.2)) - 3, 90)
            stage = "transform" if generator.random() < 0.08 else None
            rows.append(corpus.ExpectedRow("a.jsonl", row_index, str(key), key, token_count, stage))
        (self.directory / name).mkdir()
        corpus.write_json_lines(self.directory / name / "a.jsonl", rows)
        location, options = self.directory / f"{name}-index", {"process_count": 1}
        options["always_copy"] = generator.random() < 0.5
        exactstream.build_index(self.directory / name, location, **options)
        return location

    def iterate_rows(self):
        for name, rows in self.rows.items():
            for epoch in range(self.source_keywords[name]["epoch_count"] or 1):
                yield from (((name, epoch, row_id), row) for row_id, row in enumerate(rows))

    def record_launch(self):
        """Return the launch's branch and bad rows."""
        generator, start = self.generator, self.parent.next_number
        world_size = generator.choice([1] * 8 + [2, 3])
        saved_numbers = {None, *(start + generator.randrange(n) for n in (3, 6, 12, 30))}
        pool = generator.choice([{"process_count": 0}] * 19 + [{}])
        self.loader_keywords |= {
            "prefetch_rows": generator.choice([None, None, 0, 20]),
            "options": exactstream.LoaderOptions(transform=exactstream.TransformOptions(**pool)),
        }
        print(f"{world_size=} {saved_numbers=} {self.arguments}")
        self.saved_branches |= run_launch(self, self.parent, world_size, saved_numbers)
        branch = self.saved_branches.pop(None)
        self.counts.update(launches=1, steps=len(branch.steps) - len(self.parent.steps))
        location = self.loader_keywords["checkpoint_location"]
        return branch, list(exactstream.iterate_bad_rows(location))

    def check_launch(self, branch, bad_rows):
        start = self.parent.next_number
        yield from checks.check_steps(self, branch, start)
        yield from checks.check_slot_order(self, branch)
        yield from checks.check_rows(self, branch, bad_rows)
        for batches in branch.launch_batches:
            yield from self.assignment_checker.check_step(dict(enumerate(batches)), len(batches))
        if self.branch.steps:
            yield from checks.check_step_equality(self, self.branch, branch, start)

    def draw_skipped_steps(self):
        """Return steps of the last launch that one transform version can replay, and select it."""
        steps, numbers = self.branch.steps, []
        for number in (number for number in steps if number >= self.parent.next_number):
            if numbers and steps[number].arguments.version != steps[numbers[0]].arguments.version:
                break
            numbers.append(number)
        if not numbers:
            return None
        self.arguments = self.arguments._replace(version=steps[numbers[0]].arguments.version)
        last_numbers = [number for number in numbers if steps[number].is_last_in_epoch]
        candidates = self.generator.choice([numbers[:8], numbers, last_numbers or numbers])
        last = self.generator.choice(candidates)
        return range(max(numbers[0], last - self.generator.randrange(3)), last + 1)

    def can_cancel_skips(self):
        """Return whether no changed setting has taken effect since the pending skips were made."""
        parent = self.parent
        stop = next(n for n in itertools.count(parent.next_number) if n not in parent.skips)
        return not (
            any(checks.has_early_weights(step, n) for n, step in parent.steps.items())
            or any(
                arguments.omit_entries_after(stop) != skip.arguments.omit_entries_after(stop)
                or skip.skips.keys() - skips.keys()
                for _, arguments, skips in parent.runs
                for skip in skips.values()
            )
        )

    def roll_back(self):
        generator, location = self.generator, self.loader_keywords["checkpoint_location"]
        target_id = generator.choice(self.branch.checkpoint_ids[-7:])
        self.parent, skip_steps = self.saved_branches[target_id], None
        skips, steps, start = self.parent.skips, self.branch.steps, self.parent.next_number
        if generator.random() < 0.5 and (skip_steps := self.draw_skipped_steps()):
            skips = {n: steps.get(n) or self.branch.skips[n] for n in skip_steps} | skips
            self.counts["skipped_steps"] += len(skip_steps)
        elif generator.random() < 0.15 and self.can_cancel_skips():
            skip_steps, skips = range(0), {n: step for n, step in skips.items() if n < start}
            self.counts["cancelled_steps"] += len(self.parent.skips) - len(skips)
        elif generator.random() < 0.25:
            self.arguments = self.arguments._replace(version=generator.choice(VERSIONS))
        print(f"rollback to {target_id} at step {start} with {skip_steps=}: {sorted(skips)}")
        exactstream.roll_back_to_checkpoint(location, target_id, skip_steps=skip_steps)
        self.parent = self.parent._replace(skips=skips)
        if generator.random() < 0.1:
            self.counts["forks"] += 1
            self.loader_keywords["checkpoint_location"] = fork_location = f"{location}-fork"
            exactstream.fork_checkpoint(location, target_id, fork_location)
            self.parent = self.parent._replace(checkpoint_ids=(target_id,))
            print("fork")
        self.saved_branches[target_id] = self.parent

    def change_arguments(self):
        generator, arguments, start = self.generator, self.arguments, self.parent.next_number
        if arguments.sequence_length and generator.random() < 0.08:
            arguments = arguments._replace(sequence_length=generator.choice(SEQUENCE_LENGTHS))
        if generator.random() < 0.7:
            name = generator.choice(list(arguments.schedules))
            schedule = {
                number: value
                for number, value in arguments.schedules[name].items()
                if not start <= number < UNREACHED_STEP or generator.random() < 0.7
            }
            if generator.random() < 0.8:
                is_endless = self.source_keywords.get("a", {}).get("epoch_count", 1) is None
                values = (
                    (2 if is_endless and name == "b" else 0, 0.5, 1, 3) if name else BATCH_SIZES
                )
                schedule[start + generator.randrange(10)] = generator.choice(values)
            schedules = arguments.schedules | {name: dict(sorted(schedule.items()))}
            arguments = arguments._replace(schedules=schedules)
            self.counts["changes_before_skips"] += max(self.parent.skips, default=-1) >= start
        numbers = set().union(*arguments.schedules.values())
        if len(self.rows) == 1 or all(any(arguments.get_settings(n)[1:-2]) for n in numbers):
            self.arguments = arguments  # Each step needs a positive weight.


def check_job(seed, directory, launch_count=10):
    job = Job(seed, directory)
    print(job.loader_keywords, job.source_keywords, f"{job.split_documents=}")
    for _ in range(launch_count):
        branch, bad_rows = job.record_launch()
        violations = dict(reversed(list(job.check_launch(branch, bad_rows))))
        assert not violations, violations
        job.branch = branch
        job.roll_back()
        job.change_arguments()
    return job.counts
