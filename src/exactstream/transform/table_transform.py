"""A transform of Arrow tables. See journal/table-transform.md."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from exactstream.errors import BadRowError, ConfigurationError
from exactstream.transform.results import ResultError

if TYPE_CHECKING:
    import pyarrow as pa


@dataclass(frozen=True)
class TableTransform:
    """As a loader's `transform`, processes many rows at once as a `pyarrow.Table`.

    A row's result, and whether it is bad, must not depend on the other rows of its table. Each row
    that fails is transformed again alone, which is also what calling this object does.

    Attributes:
        schema: The columns that `function` gets. A row that does not fit their types is bad, and a
            missing value is null.
        function: A callable or a `TransformFactory`. It maps a table to one with equally many rows,
            or to a pair of that and a Boolean array that marks the bad rows. None keeps the table.
        result_schema: That of the result and of `Batch.table`, if it is not `schema`.

    Raises:
        ConfigurationError: A schema is no `pyarrow.Schema` with distinct names, or `function` is
            not callable.

    Example:
        def check_texts(table):
            return table, pyarrow.compute.equal(table["text"], "")

        TableTransform(pyarrow.schema({"text": pyarrow.string()}), check_texts)
    """

    schema: "pa.Schema"
    function: Callable[..., Any] | None = None
    result_schema: "pa.Schema" = None

    def __post_init__(self) -> None:
        import pyarrow as pa

        if self.result_schema is None:
            object.__setattr__(self, "result_schema", self.schema)
        for name in ("schema", "result_schema"):
            schema = getattr(self, name)
            if not (isinstance(schema, pa.Schema) and 0 < len(schema) == len(set(schema.names))):
                raise ConfigurationError(
                    f"{name} must be a pyarrow.Schema with distinct column names, got {schema!r}"
                )
            object.__setattr__(self, name, schema.remove_metadata())
        if not (
            callable(self.function) or (self.function is None and self.schema == self.result_schema)
        ):
            raise ConfigurationError(
                f"function must be callable, or None without a result_schema, got {self.function!r}"
            )

    def __call__(self, row: dict[str, Any], *context: Any) -> dict[str, Any]:
        from exactstream.formats.tables import convert_rows

        table, bad_indices = self.transform_table(convert_rows([row], self.schema), [*context])
        if bad_indices:
            raise BadRowError("the TableTransform's function has marked the row as bad")
        return dict(table.to_pylist()[0])

    def transform_table(self, table: Any, contexts: list[Any] | None) -> tuple[Any, list[int]]:
        """Return the result, and the indices of the rows that `function` has marked."""
        import pyarrow as pa

        if self.function is None:
            return table, []
        result = self.function(table, contexts) if contexts else self.function(table)
        result, mask = result if isinstance(result, tuple) and len(result) == 2 else (result, None)
        if isinstance(result, pa.RecordBatch | dict):
            result = pa.table(result)
        names, is_table = self.result_schema.names, isinstance(result, pa.Table)
        if not is_table or (result.schema.names, len(result)) != (names, len(table)):
            actual = (
                f"{len(result)} with {result.schema.names}" if is_table else type(result).__name__
            )
            raise ResultError(
                f"the function of a TableTransform must return a table of {len(table)} rows with "
                f"the columns {names} of result_schema, got {actual}"
            )
        if result.schema != self.result_schema:
            result = result.cast(self.result_schema)
        if mask is None:
            return result, []
        if (mask := np.asarray(mask)).dtype != bool or mask.shape != (len(table),):
            raise ResultError(
                f"the function of a TableTransform must mark bad rows with {len(table)} Booleans, "
                f"none of them null, got the dtype {mask.dtype} and the shape {mask.shape}"
            )
        return result, mask.nonzero()[0].tolist()
