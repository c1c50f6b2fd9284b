"""An operator's skips, forks and takedowns between the faults of an elastic job."""

from concurrent.futures import ThreadPoolExecutor

import exactstream
from tests.promises import client, corpus
from tests.promises.resizing import records
from tests.promises.resizing.faults import FAULT_NAMES, Faults

CHANGE_NAMES = ("roll_back_job", "fork_job", "take_down_rows")


class ChangeFaults(Faults):
    fault_names = FAULT_NAMES + CHANGE_NAMES * 2

    def roll_back_job(self, _):
        """Skip up to three steps that the current model has had."""
        self.wait_for_weight_changes()
        if not (found := self._wait_for_checkpoint(self._min_step, 5)):
            return
        target, models = found
        start = target.step + self.generator.randint(0, 2)
        steps = range(start, start + self.generator.randint(0, 3))
        self.trainer.add_record(records.RowsChanged([m.key for m in models if m.step - 1 in steps]))
        self._roll_back_to(target, steps or None)
        self._finish_change(steps.stop)

    def fork_job(self, _):
        """Fork the running job after its last weight change, and continue only the fork."""
        trainer, location = self.trainer, self.trainer.arguments.checkpoint_location
        self.wait_for_weight_changes()
        last_step = max((step for step, _ in self._read_weight_changes()), default=0)
        if not (found := self._wait_for_checkpoint(self._min_step, 0, last_step)):
            return
        checkpoint_id, new_location = found[0].checkpoint_id, f"{location}-fork"
        exactstream.fork_checkpoint(location, checkpoint_id, new_location)
        if self.changes_weights:
            trainer.add_record(records.RowsChanged([]))
        trainer.add_record(records.WeightsAudited(self._read_weight_changes()))
        trainer.add_record(client.audit_location(location, trainer.directory / "audit"))
        old_workers = trainer.list_workers() + trainer.list_servers()
        trainer.add_record(records.JobForked(checkpoint_id, new_location))
        self._switch_launch(new_location)
        self._kill_workers(old_workers)
        self._finish_change()

    def take_down_rows(self, _):
        """Exclude a file and some rows, and erase them while the job loses a worker."""
        trainer, rows = self.trainer, corpus.generate_rows("web")
        start, location = trainer.arguments.start, f"{trainer.arguments.corpus_location}/web"
        # The list of bad rows must not change, and all sources share these paths.
        all_rows = [row for source in start.weights for row in corpus.generate_rows(source)]
        bad_rows = {(row.path, row.row_index) for row in all_rows if row.failure_stage}
        paths = (
            {row.path for row in rows} - {path for path, _ in bad_rows} - {*start.excluded_paths}
        )
        paths = self.generator.sample(sorted(paths), min(1, len(paths)))
        row_ids = [i for i, row in enumerate(rows) if (row.path, row.row_index) not in bad_rows]
        row_ids = self.generator.sample(row_ids, 20)
        trainer.add_record(records.RowsChanged([]))
        self._replace_launch(
            trainer.list_workers(),
            [],
            excluded_paths=start.excluded_paths + paths,
            excluded_row_ids=start.excluded_row_ids + row_ids,
        )
        self._finish_change()
        for path in paths:
            client.open_object_store(location).delete(path)
        with ThreadPoolExecutor(1) as pool:
            takedown = pool.submit(
                exactstream.remove_copies,
                f"{location}-index",
                paths=paths,
                row_ids=row_ids,
                checkpoint_locations=[trainer.arguments.checkpoint_location],
            )
            self._kill_workers(self._list_targets()[:1])
            takedown.result()

    def _wait_for_checkpoint(self, min_step, min_age, min_schedule_step=0):
        """Return a checkpoint of the current model's past, and the models that followed it."""
        trainer = self.trainer
        while not trainer.is_finished:
            self._wait_for_steps(12)
            saved = exactstream.list_checkpoints(trainer.arguments.checkpoint_location)
            checkpoints = {tuple(c.metadata["model"]): c for c in saved}
            models, model = [], next(reversed(trainer.models.values()))
            while model.key and model.step >= min_step and not trainer.is_finished:
                if len(models) >= min_age and (found := checkpoints.get(model.key)):
                    step = found.step if found.schedule_step is None else found.schedule_step
                    if step > min_schedule_step:
                        return found, models
                    break
                models.append(model)
                model = model.parent
        return None

    def _finish_change(self, min_step=0):
        """Wait for the new launch. No group may rewind to before its change."""
        trainer = self.trainer

        def list_steps():
            return [worker.model.step for worker in trainer.list_workers() if worker.model]

        trainer.wait_until(lambda: list_steps() or trainer.is_finished, "the new launch")
        self._min_step = max([min_step, *list_steps()])
