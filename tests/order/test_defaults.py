import pytest

from exactstream.order.defaults import choose_lane_counts, choose_split_count
from exactstream.order.settings import JobSettings, SourceSettings


@pytest.mark.parametrize(
    ("batch_size", "row_bytes", "block_bytes", "expected"),
    [
        (2048, 16_700, 64 << 10, (2048, 16)),
        (2048, 16_700, 128 << 10, (2048, 16)),
        (2048, 16_700, 6 << 20, (2048, 1)),
        (256, 16_700, 128 << 10, (256, 16)),
        (256, 16_700, 1 << 20, (256, 2)),
        (2048, 500, 64 << 10, (2048, 3)),
        (10, 100, 4 << 10, (70, 16)),
        (32_768, 16_700, 64 << 10, (16_384, 5)),
        (262_144, 500, 64 << 10, (4096, 1)),
        (10_007, 500, 64 << 10, (4096, 1)),
    ],
)
def test_default_split_and_lane_counts(batch_size, row_bytes, block_bytes, expected):
    byte_count = 10**6 * block_bytes
    source = SourceSettings(
        "web", "", byte_count // row_bytes, block_count=10**6, decoded_byte_count=byte_count
    )
    split_count = choose_split_count(batch_size, [source])
    lane_counts = choose_lane_counts(JobSettings((source,), batch_size, split_count), split_count)
    assert (split_count, lane_counts["web"]) == expected
