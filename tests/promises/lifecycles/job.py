"""What an operator does to one job between launches, and what its checkpoints must then hold."""

import random
from collections import Counter, defaultdict
from functools import partial

import exactstream
from exactstream.errors import ConfigurationError
from tests.promises import corpus, records
from tests.promises.assignment_checks import AssignmentChecker, sort_items
from tests.promises.lifecycles.checks import Branch, Checker, Settings, Step, check_step_equality
from tests.promises.lifecycles.data import SUBSETS, Dataset
from tests.promises.lifecycles.worker import WorkerArguments
from tests.support.marker_search import find_markers


class Job:
    """Starts no process, so that any launcher can run the workers of `create_arguments`."""

    def __init__(self, seed, location):
        self.seed, self.generator = seed, random.Random(seed)
        choose = self.generator.choice
        self.dataset = Dataset(self.generator, location)
        self.checkpoint_location = f"{location}/checkpoints"
        weights = choose([{"default": 1}, {"default": 2, "code": 1}])
        self.settings = Settings(choose([8, 12, 24]), choose([None, 16]), weights, 3, {})
        needs_transform = self.settings.sequence_length and not self.dataset.has_token_files
        self.has_transform = bool(needs_transform) or choose([True, False])
        self.split_documents = choose([True, True, False])
        self.fixed_keywords = {
            "seed": seed,
            "shuffle": self.generator.random() < 0.9,
            "split_count": choose([None, 5, 12, 24]),
        }
        self.checker = Checker(self.dataset, self.has_transform)
        self.assignment_checker = AssignmentChecker()
        self.branch = Branch({}, {})
        self.saved_branches, self.saved_steps = {None: self.branch}, {None: 0}
        self.acknowledged_id = self.required_id = None
        self.exclusions = defaultdict(dict)  # Keywords of `Source`, until a run has recorded them.
        self.excluded_file_keys = []
        self.batch_sizes = {0: self.settings.global_batch_size}  # None after a plain number.
        self.run_number = None  # That of the run with `branch`.
        self.run_orders = []  # The settings and skips of each run.
        self.saving_run_indices = {}  # By checkpoint ID, an index into `run_orders`.
        self.violations, self.counts = [], Counter()

    def create_arguments(self, replica_count, step_seconds):
        settings, sources = self.settings, {}
        self.counts["launches"] += 1
        for name, weight in settings.weights.items():
            sources[name] = self.exclusions[name] | {
                "index_location": self.dataset.get_index_location(name),
                "weight": weight,
                "epoch_count": settings.epoch_count,
                "subset": SUBSETS[name],
                "filter": settings.filter_moduli.get(name),
            }
            if self.seed % 3 == 0 and (row_ids := sources[name].get("excluded_row_ids")):
                location = sources[name]["excluded_row_ids"] = (
                    f"{self.dataset.location}/{name}-list"
                )
                exactstream.compile_excluded_row_ids(
                    sources[name]["index_location"],
                    row_ids,
                    location,
                    fingerprint=self.dataset.fingerprints[name],
                )
        keywords = self.fixed_keywords | {
            "global_batch_size": settings.global_batch_size,
            "checkpoint_location": self.checkpoint_location,
        }
        packing = settings.sequence_length and {
            "sequence_length": settings.sequence_length,
            "separator_token_id": corpus.SEPARATOR_TOKEN_ID,
            "padding_token_id": corpus.PADDING_TOKEN_ID,
            "split_documents": self.split_documents,
        }
        name = f"launch-{self.seed}-{self.counts['launches']}"
        flags = (self.dataset.has_token_files, self.has_transform)
        return WorkerArguments(
            name, sources, keywords, packing, *flags, replica_count, step_seconds
        )

    def merge_steps(self, logs, replica_count, skips):
        """Check every batch, and return the steps that all ranks received."""
        batches_by_step, steps = defaultdict(dict), {}
        for index, log in enumerate(logs):
            for batch in records.select_records([log], records.Received):
                first = batches_by_step[batch.step].setdefault(index // replica_count, batch)
                if first.items != batch.items:
                    self.violations.append(("replica", f"step {batch.step}"))
        for number, batches in sorted(batches_by_step.items()):
            items = sort_items(batches.values())
            is_last = all(batch.is_last_in_epoch for batch in batches.values())
            step = Step(self.settings, skips, items, is_last)
            self.violations += self.checker.check_items(number, step)
            self.counts["items"] += len(items)
            if len(batches) * replica_count == len(logs):
                steps[number] = step
                self.violations += self.assignment_checker.check_step(batches, len(batches))
        return steps

    def add_checkpoint(self, checkpoint):
        if (checkpoint_id := checkpoint.checkpoint_id) not in self.saved_branches:
            steps = {n: step for n, step in self.branch.steps.items() if n < checkpoint.step}
            ancestor_ids = (*self.branch.checkpoint_ids, checkpoint_id)
            self.branch = self.branch._replace(checkpoint_ids=ancestor_ids)
            self.saved_branches[checkpoint_id] = self.branch._replace(steps=steps)
            self.saved_steps[checkpoint_id] = checkpoint.step
            self.saving_run_indices[checkpoint_id] = len(self.run_orders) - 1
            self.counts["checkpoints"] += 1

    def add_launch(self, logs, replica_count):
        """Check the logs of one launch, by process index. Return whether the data has ended."""
        if not (joins := records.select_records(logs, records.Joined)):
            return False
        if resumed := joins[0].resumed:
            self.add_checkpoint(resumed)  # The previous run can die before it learns of a commit.
        resumed_id = resumed and resumed.checkpoint_id
        candidates = (None, *self.branch.checkpoint_ids)
        allowed_ids = candidates[candidates.index(self.acknowledged_id) :]
        if resumed_id not in ([self.required_id] if self.required_id else allowed_ids):
            self.violations.append(("resume", f"{resumed_id}, not {self.required_id, allowed_ids}"))
        old_branch, parent = self.branch, self.saved_branches[resumed_id]
        self.run_number = joins[0].run_number
        self.run_orders.append((self.settings, parent.skips))
        steps = self.merge_steps(logs, replica_count, parent.skips)
        if repeated_numbers := steps.keys() & parent.steps.keys():
            self.violations.append(("step_numbers", f"{repeated_numbers} were consumed"))
        self.branch = parent._replace(steps=parent.steps | steps)
        self.acknowledged_id, self.required_id = resumed_id, None
        saves = records.select_records(logs, records.SaveFinished)
        for save in sorted(saves, key=lambda save: save.checkpoint.checkpoint_id):
            self.add_checkpoint(save.checkpoint)
            self.acknowledged_id = save.checkpoint.checkpoint_id
        self.violations += self.checker.check_branch(self.branch)
        self.violations += check_step_equality(
            old_branch, self.branch, self.saved_steps[resumed_id]
        )
        if has_ended := len(records.select_records(logs, records.Ended)) == len(logs):
            self.violations += self.checker.check_finished_job(self.branch, self.settings)
        if steps and self.generator.random() < 0.5:
            self.exclusions.clear()
        return has_ended

    def change_settings(self):
        choose, settings = self.generator.choice, self.settings
        weights = {name: choose([0, 0.5, 1, 3]) for name in settings.weights} | {"default": 1}
        changes = [
            {"global_batch_size": choose([7, 12, 24, 40])},
            {"sequence_length": settings.sequence_length and choose([5, 16, 48])},
            {"weights": weights},
            {"filter_moduli": settings.filter_moduli | {choose(list(weights)): 7}},
        ]
        self.settings = settings._replace(**choose(changes))
        if self.settings.global_batch_size != settings.global_batch_size:
            self.batch_sizes = None

    def add_schedule_entry(self, start):
        """Schedule another batch size soon after step `start`, where the job will resume."""
        generator = random.Random(f"schedule/{self.seed}/{self.counts['rollbacks']}")
        if self.batch_sizes and generator.random() < 0.5:
            entry = {start + generator.randrange(12): generator.choice([7, 12, 24, 40])}
            self.batch_sizes = dict(sorted((self.batch_sizes | entry).items()))
            self.settings = self.settings._replace(global_batch_size=self.batch_sizes)
            self.counts["schedule_entries"] += 1

    def add_rebuilt_source(self):
        if "rebuilt" not in self.dataset.rows:
            self.dataset.add_rebuilt_source()
            self.violations += self.checker.check_subsets()
            self.settings = self.settings._replace(weights=self.settings.weights | {"rebuilt": 1})
            self.add_excluded_keys([])
            self.counts["rebuilt_sources"] += 1

    def add_excluded_keys(self, rows):
        """An excluded file stays excluded with all rows that are appended to it."""
        for file_key in self.excluded_file_keys:
            for version in self.dataset.find_file_versions(file_key).values():
                rows = rows + version
        keys = self.settings.excluded_keys | {row.first_token_id for row in rows}
        self.settings = self.settings._replace(excluded_keys=keys)

    def exclude_file(self):
        name = self.generator.choice(list(self.settings.weights))
        if len(self.excluded_file_keys) < 3:
            row = self.generator.choice(self.dataset.list_files(name))[0]
            self.exclusions[name].setdefault("excluded_paths", []).append(row.path)
            self.excluded_file_keys.append(row.first_token_id)
            self.add_excluded_keys([])
            self.counts["exclusions"] += 1

    def exclude_rows(self):
        """Include rows of the last steps, which can be partly delivered or skipped."""
        name = self.generator.choice(list(self.settings.weights))
        rows, last_steps = self.dataset.rows[name], list(self.branch.steps.values())[-8:]
        row_ids = {i.row_id for step in last_steps for i in step.items[::5] if i.source == name}
        row_ids |= set(self.generator.sample(range(len(rows)), len(rows) // 30))
        self.exclusions[name].setdefault("excluded_row_ids", []).extend(row_ids)
        self.add_excluded_keys([rows[row_id] for row_id in row_ids])
        self.counts["exclusions"] += 1

    def roll_back(self):
        """Skip steps of the last run's branch, unless their replay needs an erased file."""
        target_id = self.generator.choice(self.branch.checkpoint_ids[-8:])
        steps, skip_steps = self.branch.steps, None
        numbers = [number for number in steps if number >= self.saved_steps[target_id]]
        if numbers and self.dataset.erased_keys <= steps[numbers[0]].settings.excluded_keys:
            start = self.generator.choice(numbers)
            skip_steps = range(start, min(start + self.generator.randint(1, 5), numbers[-1] + 1))
        self.roll_back_to_checkpoint(target_id, skip_steps)
        self.add_schedule_entry(self.saved_steps[target_id])

    def roll_back_to_checkpoint(self, target_id, skip_steps):
        saved, steps = self.saved_branches[target_id], self.branch.steps
        skips = {
            n: frozenset(steps[n].list_tokens()) if n in steps else self.branch.skips[n]
            for n in skip_steps or ()
        }
        print(f"rollback to {target_id} with {skip_steps=}", flush=True)
        roll_back = partial(
            exactstream.roll_back_to_checkpoint, self.checkpoint_location, target_id
        )
        try:
            roll_back(skip_steps=skip_steps)
        except ConfigurationError as error:
            if "is ambiguous" not in str(error) or not self.can_be_ambiguous(target_id, skip_steps):
                raise
            roll_back(skip_steps=skip_steps, run_number=self.run_number)
            self.counts["ambiguous_skips"] += 1
        self.saved_branches[target_id] = saved._replace(skips=skips | saved.skips)
        self.required_id = target_id
        self.counts.update(rollbacks=1, skipped_steps=len(skips))

    def can_be_ambiguous(self, target_id, skip_steps):
        """No checkpoint proves that the killed run delivered `skip_steps`, and runs differ."""
        is_saved = skip_steps.stop <= self.saved_steps[self.acknowledged_id]
        orders = self.run_orders[self.saving_run_indices[target_id] :]
        return not is_saved and any(order != orders[-1] for order in orders)

    def fork_job(self):
        target_id = self.required_id or self.generator.choice(self.branch.checkpoint_ids[-3:])
        location = self.checkpoint_location
        self.checkpoint_location += "-fork"
        exactstream.fork_checkpoint(location, target_id, self.checkpoint_location)
        for key, saved in self.saved_branches.items():
            self.saved_branches[key] = saved._replace(checkpoint_ids=(target_id,))
        self.required_id = target_id
        self.counts["forks"] += 1

    def apply_operations(self, has_ended):
        """Call this once after each launch that has run."""
        has_checkpoint = bool(self.branch.checkpoint_ids)
        for operation, probability in [
            (self.roll_back, (1 if has_ended else 0.55) * has_checkpoint),
            (self.fork_job, 0.15 * has_checkpoint),
            (self.change_settings, 0.45),
            (self.exclude_file, 0.25),
            (self.exclude_rows, 0.2),
            (self.add_rebuilt_source, 0.15),
        ]:
            if self.generator.random() < probability:
                print(operation.__name__, flush=True)
                operation()

    def take_down_files(self):
        """Call this while a run with all exclusions is delivering steps."""
        for file_key in set(self.excluded_file_keys) - self.dataset.erased_keys:
            self.dataset.take_down_file(file_key)
            self.counts["takedowns"] += 1

    def rebuild_index(self):
        """Call this after a checkpoint, which keeps the job on its build."""
        if (self.seed + self.counts["rebuilds"]) % 2:
            self.dataset.damage_index("default")
            self.counts["damaged_indexes"] += 1
        self.dataset.rebuild_with_new_file("default")
        self.counts["rebuilds"] += 1

    def audit_locations(self):
        """Call this when the job has finished with all its sources."""
        bad_rows = list(exactstream.iterate_bad_rows(self.checkpoint_location))
        self.violations += self.checker.check_bad_rows(bad_rows, self.settings)
        if self.dataset.erased_keys:
            erased_markers = set(map(str, self.dataset.erased_keys))
            if remaining := find_markers(self.dataset.location) & erased_markers:
                self.violations.append(("erased_text_remains", f"{len(remaining)} rows"))
