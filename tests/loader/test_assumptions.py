"""What the loader cannot see is refused once the user declares it, or passes it to a check."""

import pytest

from exactstream import Loader, iterate_bad_rows
from exactstream.errors import ConfigurationError
from tests.support.loader_jobs import create_corpus


def test_resume_refuses_a_declared_transform_that_rejects_one_more_row(tmp_path):
    index_location, location = create_corpus(tmp_path, 5000), tmp_path / "job"

    def run_job(epoch_count, rejected_id):
        with Loader(
            index_location,
            global_batch_size=500,
            checkpoint_location=location,
            epoch_count=epoch_count,
            transform=lambda row: 1 // (row["id"] != rejected_id),
            transform_version=f"rejects {rejected_id}",
        ) as loader:
            *_, batch = loader
            loader.save_checkpoint(after_batch=batch)

    run_job(1, None)
    with pytest.raises(ConfigurationError, match="transform_version"):
        run_job(2, 4321)
    assert list(iterate_bad_rows(location)) == []


def test_loop_without_a_trainer_can_check_the_boundaries_of_its_model():
    transformers = pytest.importorskip("transformers")
    from exactstream.integrations.huggingface_boundaries import check_document_boundaries

    sizes = {"vocab_size": 32, "hidden_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
    llama = transformers.LlamaForCausalLM(transformers.LlamaConfig(**sizes, intermediate_size=16))
    check_document_boundaries(llama, (1, 16), dict)
    bloom = transformers.BloomForCausalLM(transformers.BloomConfig(**sizes))
    with pytest.raises(ConfigurationError, match="ignores the boundaries of packed documents"):
        check_document_boundaries(bloom, (1, 16), dict)
