"""Makes the batch size, microbatch count and consumed samples of Megatron-LM follow the loader."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any, NamedTuple

from megatron.core import num_microbatches_calculator, parallel_state
from megatron.training import training
from megatron.training.global_vars import get_run_config, get_train_state

from exactstream.errors import ConfigurationError
from exactstream.integrations.megatron import MicrobatchIterator
from exactstream.integrations.trainers.attributes import override_attribute
from exactstream.integrations.trainers.trainer_state import has_fragments, run_in_first_process
from exactstream.loader import Loader


class _LoaderTraits(NamedTuple):
    is_elastic: bool
    has_fragments: bool
    has_schedule: bool
    has_skips: bool


@contextmanager
def follow_batch_sizes(loader: Loader | None, iterator: MicrobatchIterator) -> Iterator[None]:
    """Every process enters this after Megatron has loaded its model. Process 0 has a `loader`.

    Raises:
        ConfigurationError: Megatron's arguments assume a batch size that the loader does not keep.
    """
    traits = run_in_first_process(partial(_describe_loader, loader))
    calculator = num_microbatches_calculator._GLOBAL_NUM_MICROBATCHES_CALCULATOR
    thresholds = {size: count for count, size in getattr(calculator, "schedule", ())}
    update_size = training.update_num_microbatches

    def get_next_size() -> Any:
        return run_in_first_process(lambda: loader and loader.global_batch_size)

    def select_entry(consumed_samples: int, **kwargs: Any) -> None:
        """The loader's schedule counts the steps that a rollback skips, and Megatron's does not."""
        update_size(thresholds.get(get_next_size(), consumed_samples), **kwargs)

    def copy_size(*_: Any, **__: Any) -> None:
        _set_batch_size(calculator, get_next_size())

    with ExitStack() as overrides:

        def replace_function(name: str, function: Callable[..., Any]) -> None:
            overrides.enter_context(override_attribute(training, name, function))

        if traits.is_elastic or traits.has_fragments:
            _check_arguments(traits, get_next_size())
            copy_size()
            if traits.has_schedule:
                replace_function("update_num_microbatches", copy_size)
        elif thresholds and traits.has_skips:
            replace_function("update_num_microbatches", select_entry)
            select_entry(get_train_state().consumed_train_samples)
        if traits.has_fragments:
            run_step = partial(_run_step, calculator, iterator)
            replace_function("train_step", partial(run_step, training.train_step))
            skip_step = partial(run_step, training.dummy_train_step)
            replace_function("dummy_train_step", partial(_skip_step, calculator, skip_step))
            count_samples = training._get_samples_seen_in_iteration
            replace_function(
                "_get_samples_seen_in_iteration", partial(_count_samples, calculator, count_samples)
            )
        yield


def _describe_loader(loader: Loader | None) -> _LoaderTraits:
    assert loader
    job, checkpoint = loader._resources.pipeline.job, loader.resumed_checkpoint
    has_skips = bool(checkpoint and checkpoint.skipped_steps)
    return _LoaderTraits(
        job.is_elastic, has_fragments(loader), bool(job.batch_size_changes), has_skips
    )


def _check_arguments(traits: _LoaderTraits, batch_size: int) -> None:
    train = get_run_config().train
    feature = "ElasticBatchSize" if traits.is_elastic else "unit='fragment'"
    if train.step_batch_size_schedule:
        raise ConfigurationError(
            f"with {feature}, the loader sets the batch size. Omit --step-batch-size-schedule, and "
            "give the loader a global_batch_size by step"
        )
    is_constant = not (traits.is_elastic or traits.has_schedule)
    if not (train.train_samples or (is_constant and train.global_batch_size == batch_size)):
        raise ConfigurationError(
            f"with {feature}, the loader sets the batch size (now {batch_size}), but Megatron "
            f"converts --train-iters={train.train_iters} to a schedule with --global-batch-size="
            f"{train.global_batch_size}. Use --train-samples and --lr-*-samples instead"
        )


def _get_group_size(calculator: Any) -> int:
    """Return the samples of one microbatch on all ranks."""
    size: int = calculator.micro_batch_size * parallel_state.get_data_parallel_world_size()
    return size


def _set_batch_size(calculator: Any, batch_size: int) -> None:
    calculator.current_global_batch_size = calculator.current_running_global_batch_size = batch_size
    calculator.num_micro_batches = -(-batch_size // _get_group_size(calculator))
    train, state = get_run_config().train, get_train_state()
    if train.train_samples:  # Megatron also stops at the iterations that it has derived from them.
        remaining_count = max(train.train_samples - state.consumed_train_samples, 0)
        train.train_iters = state.iteration + -(-remaining_count // batch_size)


def _run_step(
    calculator: Any, iterator: MicrobatchIterator, step: Any, *args: Any, **kwargs: Any
) -> Any:
    """The count varies only within a step, because Megatron exits when it sees a change."""
    count = iterator.start_step() or calculator.num_micro_batches
    with override_attribute(calculator, "num_micro_batches", count):
        return step(*args, **kwargs)


def _skip_step(calculator: Any, skip_step: Any, *args: Any, **kwargs: Any) -> None:
    """Megatron then adds the samples of whole microbatches, which include padding."""
    skip_step(*args, **kwargs)
    padding_count = -calculator.current_global_batch_size % _get_group_size(calculator)
    get_train_state().consumed_train_samples -= padding_count
    get_train_state().skipped_train_samples -= padding_count


def _count_samples(calculator: Any, count_samples: Any, *args: Any, **kwargs: Any) -> Any:
    """A step has the loader's sequences, however many microbatches their fragments fill."""
    count_samples(*args, **kwargs)  # It removes the model's own counts from the losses.
    return calculator.current_global_batch_size
