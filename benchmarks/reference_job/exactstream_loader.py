"""The job's loader, with the arguments of the examples. It also runs on earlier releases."""

import operator

import exactstream
from benchmarks.reference_job.job import MAIN_SOURCE_NAME, SEPARATOR_TOKEN_ID, SOURCES, Job
from benchmarks.reference_job.step_model import ATTENTION_COST
from benchmarks.reference_job.transforms import TOKENIZER_FACTORIES, create_row_encoder
from exactstream import Loader, PackingOptions, Source

# Commit 503a2e6 has no factories: its examples create the transform in the trainer.
TransformFactory = getattr(exactstream, "TransformFactory", operator.call)


def _get_assignment_arguments(job: Job) -> dict:
    setup, arguments = job.setup, {"global_batch_size": job.global_batch_size}
    if setup.is_elastic:
        arguments["global_batch_size"] = exactstream.ElasticBatchSize(job.global_batch_size)
    if setup.is_balanced and job.variant == "packed":  # All rows have the same cost.
        arguments["balance"] = exactstream.BalanceOptions(
            unit=setup.unit,
            attention_cost=ATTENTION_COST,
            max_microbatch_tokens=job.max_microbatch_tokens,
        )
    return arguments


def create_loader(job: Job, pool_directory: str, **arguments) -> Loader:
    arguments |= _get_assignment_arguments(job) | {
        "checkpoint_location": job.checkpoint_location,
        "transform_version": str(job.transform_number),
        "accepted_transform_versions": list(map(str, range(job.transform_number))),
    }
    main_location = job.get_index_location(MAIN_SOURCE_NAME)
    exclusions = {"excluded_paths": job.excluded_paths}
    if job.has_exclusion_list:
        exclusions["excluded_row_ids"] = job.exclusion_list_location
    if job.variant == "rows":
        transform = TransformFactory(create_row_encoder, job.transform_number)
        source = Source(main_location, epoch_count=job.epoch_count, **exclusions)
        return Loader(source, transform=transform, **arguments)
    sources = {
        name: Source(job.get_index_location(name), shape.weight, epoch_count=None)
        for name, shape in SOURCES.items()
    }
    sources[MAIN_SOURCE_NAME] = Source(
        main_location,
        SOURCES[MAIN_SOURCE_NAME].weight,
        epoch_count=job.epoch_count,
        ends_job=job.epoch_count is not None,
        **exclusions,
    )
    if job.format_name != "bin":
        factory = TOKENIZER_FACTORIES[job.tokenizer_name]
        arguments["transform"] = TransformFactory(factory, pool_directory)
    packing = PackingOptions(job.sequence_length, SEPARATOR_TOKEN_ID)
    return Loader(sources, packing=packing, **arguments)
