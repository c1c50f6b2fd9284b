"""Every call of a transform gets the same MDS image, and no invalid image is delivered."""

import io
import struct
import subprocess
import sys
import time
from contextlib import suppress

import numpy as np
import pytest
from PIL import Image, ImageFile, ImageSequence, features

from exactstream import (
    Loader,
    LoaderOptions,
    Source,
    TransformFactory,
    TransformOptions,
    build_index,
    iterate_bad_rows,
    roll_back_to_checkpoint,
)
from exactstream.errors import TransformError
from tests.formats.tokens.files import write_mds
from tests.support.progress import save_progress

MODES = [{}, {"process_count": 0}, {"process_count": 2}, {"batch_size": 8}]
TRUNCATED_IDS = [0, 41]


def encode_image(seed, image_format="JPEG", frame_count=1):
    pixels = np.random.default_rng(seed).integers(0, 255, (frame_count, 64, 64, 3), np.uint8)
    first, *others = map(Image.fromarray, pixels)
    first.save(stream := io.BytesIO(), image_format, save_all=bool(others), append_images=others)
    return stream.getvalue()


def index_images(directory, values, encoding="jpeg"):
    (directory / "data").mkdir()
    write_mds(directory / "data/shard.00000.mds", values, encoding)
    return build_index(directory / "data", directory / "index", process_count=1).index_location


@pytest.fixture
def values():
    return [encode_image(i)[: 1500 if i in TRUNCATED_IDS else None] for i in range(60)]


def run_epoch(directory, source, transform=None, **options):
    """Return the rows by ID, and the IDs of the bad rows."""
    with Loader(
        source,
        global_batch_size=16,
        transform=transform,
        checkpoint_location=directory / "job",
        options=LoaderOptions(transform=TransformOptions(**options)),
    ) as loader:
        rows = dict(pair for b in loader for pair in zip(b.row_ids, b.rows, strict=True))
        save_progress(loader)
    bad_ids = sorted(row.row_id for row in iterate_bad_rows(directory / "job"))
    assert sorted([*rows, *bad_ids]) == list(range(60))
    return rows, bad_ids


def create_thumbnail(row):
    if getattr(row["text"], "n_frames", 1) > 1:
        raise ValueError("animated")
    row["text"].thumbnail((8, 8))
    return row["text"].format, row["text"].tobytes()


@pytest.mark.parametrize("mode", MODES, ids=str)
def test_every_call_gets_the_image_of_the_file(tmp_path, values, mode):
    values[50:53] = [encode_image(0, name, 2) for name in ("PNG", "GIF", "WEBP")]
    transform = create_thumbnail
    if "batch_size" in mode:
        transform = TransformFactory(lambda: lambda rows: list(map(create_thumbnail, rows)))
    rows, bad_ids = run_epoch(tmp_path, index_images(tmp_path, values), transform, **mode)
    assert bad_ids == [*TRUNCATED_IDS, 50, 51, 52]
    assert rows == {i: create_thumbnail({"text": Image.open(io.BytesIO(values[i]))}) for i in rows}


@pytest.mark.parametrize(
    ("functions", "process_count"),
    [({}, None), ({"filter": bool}, None), ({"transform": dict}, None), ({"transform": dict}, 0)],
    ids=str,
)
def test_an_image_that_no_transform_decodes_is_checked(tmp_path, values, functions, process_count):
    lists = [struct.pack("<4I", 0, 2, len(values[1]), len(v)) + values[1] + v for v in values]
    source = Source(index_images(tmp_path, lists, "list[jpeg]"), **functions)
    rows, bad_ids = run_epoch(tmp_path, source, process_count=process_count)
    assert bad_ids == TRUNCATED_IDS
    for row_id, row in rows.items():
        assert row["text"][1].tobytes() == Image.open(io.BytesIO(values[row_id])).tobytes()


@pytest.mark.parametrize("process_count", [None, 0, 2])
def test_a_filter_may_reject_an_invalid_image(tmp_path, values, process_count):
    values[40:] = [values[0], values[41], *[b"P5 9 9 255\n"] * 18]
    source = Source(index_images(tmp_path, values), filter=lambda row: row["text"].width > 9)
    with Loader(
        source,
        global_batch_size=16,
        checkpoint_location=tmp_path / "job",
        options=LoaderOptions(transform=TransformOptions(process_count=process_count)),
    ) as loader:
        assert sorted(i for batch in loader for i in batch.row_ids) == list(range(1, 40))
        save_progress(loader)
    assert sorted(row.row_id for row in iterate_bad_rows(tmp_path / "job")) == [0, 40, 41]


def test_decoded_images_pass_through_the_pool_of_another_source(tmp_path, values):
    location = index_images(tmp_path, values[1:41])
    sources = {"images": Source(location), "lengths": Source(location, transform=len)}
    options = LoaderOptions(transform=TransformOptions(process_count=2))
    with Loader(sources, global_batch_size=16, options=options) as loader:
        assert {row == 1 or row["text"].size for row in next(loader).rows} == {True, (64, 64)}


@pytest.mark.parametrize("method_name", ["close", "verify"])
@pytest.mark.parametrize("process_count", [None, 0])
def test_a_result_may_hold_an_image_without_its_file(tmp_path, method_name, process_count):
    def transform_row(row):
        if row["text"].format == "PNG":
            getattr(row["text"], method_name)()
        return row

    values = [encode_image(i, "JPEG" if i % 9 else "PNG") for i in range(60)]
    location = index_images(tmp_path, values)
    assert run_epoch(tmp_path, location, transform_row, process_count=process_count)[1] == []


@pytest.mark.usefixtures("fails_without_step_log")
def test_a_skip_covers_its_rows_if_an_earlier_image_has_become_bad(tmp_path, values, monkeypatch):
    location, job_location = index_images(tmp_path, values), tmp_path / "job"
    arguments = {"global_batch_size": 4, "split_count": 1, "shuffle": False}
    with monkeypatch.context() as patch:  # Only the first run accepts truncated images.
        patch.setattr("PIL.ImageFile.LOAD_TRUNCATED_IMAGES", True)
        with Loader(location, checkpoint_location=job_location, **arguments) as loader:
            next(loader)
            checkpoint_id = save_progress(loader).result().checkpoint_id
            steps = {batch.step: batch.row_ids for batch in loader}
    command = ["rollback", job_location, str(checkpoint_id), "--skip-steps", "12:13"]
    subprocess.run([sys.executable, "-m", "exactstream", *command], check=True)
    for changes in ({}, {"transform_version": "2", "accepted_transform_versions": [None]}):
        with (
            suppress(*[TransformError] * (not changes)),
            Loader(location, checkpoint_location=job_location, **arguments | changes) as loader,
        ):
            for batch in loader:
                assert not set(batch.row_ids) & set(steps[12])


@pytest.mark.parametrize("process_count", [None, 2])
def test_a_factory_may_accept_truncated_images(tmp_path, values, process_count):
    def create_transform():
        ImageFile.LOAD_TRUNCATED_IMAGES = True
        return create_thumbnail

    index_location, factory = index_images(tmp_path, values), TransformFactory(create_transform)
    assert run_epoch(tmp_path, index_location, factory, process_count=process_count)[1] == []


@pytest.mark.skipif(not features.check("avif"), reason="Pillow has no AVIF support")
def test_any_exception_of_a_plugin_makes_the_row_bad(tmp_path, values):
    data = encode_image(0, "AVIF")

    def raises_runtime_error(value):
        try:
            with suppress(OSError, ValueError):
                Image.open(io.BytesIO(value))
        except RuntimeError:
            return True

    damaged_values = (data[:offset] + b"\xff" + data[offset + 1 :] for offset in range(len(data)))
    values[0] = values[30] = next(filter(raises_runtime_error, damaged_values))
    assert run_epoch(tmp_path, index_images(tmp_path, values))[1] == [0, 30, 41]


@pytest.mark.parametrize("process_count", [None, 2])
def test_a_factory_may_change_which_images_can_be_opened(tmp_path, values, process_count):
    def create_transform():
        time.sleep(1)
        Image.MAX_IMAGE_PIXELS = None
        return lambda row: row["text"].size

    values[:30] = [b"P5 20000 20000 255\n"] * 30
    index_location, factory = index_images(tmp_path, values), TransformFactory(create_transform)
    assert run_epoch(tmp_path, index_location, factory, process_count=process_count)[1] == []


@pytest.mark.parametrize("batch_size", [None, 8])
def test_a_returned_image_of_the_row_keeps_its_frames(tmp_path, batch_size):
    def get_images(rows):
        return [row["text"] for row in rows] if batch_size else rows["text"]

    source = index_images(tmp_path, [encode_image(0, n, 2) for n in ("PNG", "GIF", "TIFF")] * 20)
    rows, bad_ids = run_epoch(tmp_path, source, get_images, process_count=0, batch_size=batch_size)
    assert bad_ids == []
    for image in rows.values():
        first_frame = image.convert("RGB").tobytes()
        image.seek(1)
        assert image.convert("RGB").tobytes() != first_frame


ANIMATION_FORMATS = ["PNG", "GIF", "TIFF", "WEBP", "MPO", *["AVIF"] * features.check("avif")]


def list_frames(image):
    current = (type(image), image.tell(), image.convert("RGB").tobytes())
    return current, [frame.convert("RGB").tobytes() for frame in ImageSequence.Iterator(image)]


@pytest.mark.parametrize("process_count", [None, 0, 2])
def test_an_animation_keeps_its_frames_position_and_changes(tmp_path, process_count):
    values = [encode_image(0, name, 3) for name in ANIMATION_FORMATS]

    def create_transform():
        reused_images = {}

        def transform_row(row):
            image = row["text"]
            data = values[ANIMATION_FORMATS.index(image.format)]
            new_image = Image.open(io.BytesIO(data))
            reused_image = reused_images.setdefault(image.format, Image.open(io.BytesIO(data)))
            new_image.seek(1)
            reused_image.seek(2)
            image.paste(0, (0, 0, 9, 9))
            return image, new_image, reused_image

        return transform_row

    location, factory = (
        index_images(tmp_path, (values * 12)[:60]),
        TransformFactory(create_transform),
    )
    rows, bad_ids = run_epoch(tmp_path, location, factory, process_count=process_count)
    assert bad_ids == []
    for row_id, images in rows.items():
        expected = create_transform()(
            {"text": Image.open(io.BytesIO(values[row_id % len(values)]))}
        )
        assert list(map(list_frames, images)) == list(map(list_frames, expected))


def test_an_animation_without_its_file_raises_for_another_frame(tmp_path, values):
    data = encode_image(0, "WEBP", 3)

    def load_image(_):
        (image := Image.open(io.BytesIO(data))).load()
        return image

    location = index_images(tmp_path, values)
    image = run_epoch(tmp_path, location, load_image, process_count=2)[0][1]
    assert (image.n_frames, image.tobytes()) == (3, load_image(None).tobytes())
    with pytest.raises(TransformError, match="has only frame 0"):
        image.seek(1)


def get_size(row):
    return row["text"].size


@pytest.mark.parametrize("process_count", [None, 0, 2])
@pytest.mark.parametrize(
    "transform", [get_size, TransformFactory(lambda: get_size)], ids=["plain", "factory"]
)
def test_the_trainer_may_change_which_images_can_be_opened(
    tmp_path, values, monkeypatch, transform, process_count
):
    monkeypatch.setattr(Image, "MAX_IMAGE_PIXELS", None)
    values[30:] = [b"P5 20000 20000 255\n"] * 30
    location = index_images(tmp_path, values)
    assert run_epoch(tmp_path, location, transform, process_count=process_count)[1] == []


@pytest.mark.filterwarnings("error::PIL.Image.DecompressionBombWarning")
def test_the_trainer_may_reject_large_images(tmp_path, values):
    values[50] = b"P5 10000 10000 255\n"
    factory = TransformFactory(lambda: get_size)
    assert run_epoch(tmp_path, index_images(tmp_path, values), factory)[1] == [50]


class BlankImageFile(ImageFile.ImageFile):
    format = "BLANK"

    def _open(self):
        if self.fp.read() != b"blank":
            raise SyntaxError("not a blank image")
        self._mode, self._size = "L", (3, 5)


def test_the_trainer_may_register_a_plugin(tmp_path, values, monkeypatch):
    monkeypatch.setitem(Image.OPEN, "BLANK", (BlankImageFile, None))
    monkeypatch.setattr(Image, "ID", [*Image.ID, "BLANK"])
    values[50] = b"blank"
    factory = TransformFactory(lambda: get_size)
    assert run_epoch(tmp_path, index_images(tmp_path, values), factory)[0].get(50) == (3, 5)


@pytest.mark.parametrize("functions", [{}, {"filter": bool}, {"transform": dict}], ids=str)
def test_a_job_of_an_earlier_release_keeps_its_truncated_images(
    tmp_path, values, monkeypatch, functions
):
    values[0] = values[1]
    source, location = Source(index_images(tmp_path, values), **functions), tmp_path / "job"
    arguments = {"global_batch_size": 4, "split_count": 1, "shuffle": False}
    with monkeypatch.context() as patch:
        patch.setattr("exactstream.order.resume.ORDER_VERSION", 3)
        with Loader(source, checkpoint_location=location, **arguments) as loader:
            next(loader)
            checkpoint_id = save_progress(loader).result().checkpoint_id
            list(loader)
    roll_back_to_checkpoint(location, checkpoint_id, skip_steps=range(12, 13))
    with Loader(source, checkpoint_location=location, **arguments) as loader:
        rows = dict(pair for b in loader for pair in zip(b.row_ids, b.rows, strict=True))
    assert list(rows) == [*range(4, 48), *range(52, 60)]
    with pytest.raises(OSError, match="truncated"):
        rows[41]["text"].load()
