"""The copy of a result of `collate` equals it, and shares no mutable part with it."""

import enum
from collections import namedtuple
from dataclasses import dataclass

import numpy as np
import pytest

from exactstream.pipeline.collated_copy import copy_collated
from tests.support.packages import require_packages

torch = pytest.importorskip("torch")


def test_local_classes_constants_and_cycles_are_kept():
    @dataclass
    class Inputs:
        values: list

    pair_type, mode, sentinel = (
        namedtuple("Pair", "a b"),
        enum.Enum("Mode", "TRAIN").TRAIN,
        object(),
    )
    constants = [Inputs, mode, sentinel, torch.float32, torch.tensor, np, len, copy_collated]
    array = np.arange(3)
    result = [Inputs([1]), pair_type(array, array), constants]
    result.append(result)
    duplicate = copy_collated(result)
    result[0].values[0] = array[0] = 7
    assert duplicate[0] == Inputs([1])
    assert duplicate[1].a is duplicate[1].b
    assert duplicate[1].a.tolist() == [0, 1, 2]
    assert list(map(id, duplicate[2])) == list(map(id, constants))
    assert duplicate[3] is duplicate


def test_broadcast_mask_is_not_expanded():
    mask = torch.ones(64, 64, dtype=torch.bool).tril()
    tensor, array = copy_collated([mask.expand(32, 8, -1, -1), np.broadcast_to(mask, (8, 64, 64))])
    expected = mask.clone()
    mask.zero_()
    assert (tensor.shape, array.shape) == ((32, 8, 64, 64), (8, 64, 64))
    assert (tensor.untyped_storage().nbytes(), array.strides[0]) == (64 * 64, 0)
    assert (tensor == expected).all()
    assert (array == expected.numpy()).all()


def test_tensors_keep_their_device_layout_and_gradient():
    weight = torch.ones(2, requires_grad=True)
    images = torch.rand(2, 3, 4, 4).bfloat16().to(memory_format=torch.channels_last)
    nested = torch.nested.nested_tensor([torch.ones(1), torch.ones(2)], layout=torch.jagged)
    copies = copy_collated([torch.empty(2, device="meta"), 3 * weight, images, nested])
    assert copies[0].is_meta
    copies[1].sum().backward()
    assert weight.grad.tolist() == [3, 3]
    assert copies[2].equal(images)
    assert copies[2].stride() == images.stride()
    assert [part.tolist() for part in copies[3].unbind()] == [[1], [1, 1]]


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")
def test_pinned_and_cuda_tensors_stay_so():
    result = [torch.ones(2, pin_memory=True), torch.ones(2, device="cuda")]
    pinned, on_device = copy_collated(result)
    for tensor in result:
        tensor.zero_()
    assert (pinned.is_pinned(), on_device.is_cuda) == (True, True)
    assert pinned.tolist() == on_device.tolist() == [1, 1]


def test_block_mask_keeps_the_documents_that_its_function_captured():
    from torch.nn.attention.flex_attention import create_block_mask

    documents = torch.arange(128) // 64
    mask = create_block_mask(
        lambda b, h, q, k: documents[q] == documents[k], 1, 1, 128, 128, device="cpu"
    )
    duplicate = copy_collated(mask)
    documents.zero_()
    assert mask.mask_mod(0, 0, 0, 127)
    assert not duplicate.mask_mod(0, 0, 0, 127)
    assert duplicate.to_dense().equal(mask.to_dense())


@require_packages("transformers")
def test_batch_encoding_keeps_its_encodings():
    import tokenizers
    from transformers import PreTrainedTokenizerFast

    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0, "text": 1}, "pad"))
    encoding = PreTrainedTokenizerFast(tokenizer_object=backend)(["text"], return_tensors="pt")
    duplicate = copy_collated(encoding)
    encoding["input_ids"].zero_()
    assert (duplicate.input_ids.tolist(), duplicate.word_ids(0)) == ([[1]], [0])
