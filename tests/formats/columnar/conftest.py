from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.columnar_files import create_text_table, create_token_table, write_arrow

# Each one is cut into blocks in a different way.
WRITERS = {
    "one_group.parquet": pq.write_table,
    "small_groups.parquet": partial(pq.write_table, row_group_size=30),
    "zstd.parquet": partial(pq.write_table, compression="zstd"),
    "large_batches.arrow": write_arrow,
    "small_batches.arrow": partial(write_arrow, batch_rows=30),
    "file.arrow": partial(write_arrow, new_writer=pa.ipc.new_file),
    "lz4.feather": partial(write_arrow, new_writer=pa.ipc.new_file, compression="lz4"),
}


@pytest.fixture(params=WRITERS)
def write_file(request, tmp_path):
    def write_table(table):
        path = tmp_path / request.param
        WRITERS[request.param](table, path)
        return path

    return write_table


@pytest.fixture(scope="session")
def text_table():
    return create_text_table()


@pytest.fixture(scope="session")
def token_table():
    return create_token_table()
