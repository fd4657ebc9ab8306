"""Turns a table in memory into a file, which the cluster reads by the names of its columns."""

import csv
import io
import re
from collections.abc import Iterable, Mapping, Sequence
from itertools import groupby
from typing import Any, Protocol, TypeAlias, runtime_checkable

Cones: TypeAlias = Iterable[
    tuple[float | str, float | str]
    | tuple[float | str, float | str, float]
    | tuple[float | str, float | str, float | None, str]
]


@runtime_checkable
class DataFrame(Protocol):
    """What is used of a pandas DataFrame."""

    @property
    def index(self) -> Any: ...

    def to_csv(self, *args: Any, **kwargs: Any) -> Any: ...


@runtime_checkable
class AstropyTable(Protocol):
    """What is used of an Astropy table."""

    @property
    def colnames(self) -> list[str]: ...

    def write(self, *args: Any, **kwargs: Any) -> Any: ...


@runtime_checkable
class ArrowTable(Protocol):
    """A table of pyarrow, polars or any other library with Arrow's interface."""

    def __arrow_c_stream__(self, *args: Any, **kwargs: Any) -> Any: ...


Table: TypeAlias = DataFrame | AstropyTable | ArrowTable | Mapping[str, Any] | Cones

_CONE = ("ra", "dec", "radius", "name")
_RA = re.compile(
    r"(?i:(^|_)ra(deg|j2000|_|$)|ascension|alpha_?j2000)|[a-z]R[aA]([A-Z_]|$)|^ra[A-Z0-9]"
)
_ROW = "skytile_row"
"""A first column, so that no row is blank or begins as a comment does."""


def table_bytes(source: Any) -> bytes:
    if isinstance(source, AstropyTable):
        return _ecsv(source)
    if isinstance(source, DataFrame):
        return _of_pandas(source)
    if isinstance(source, ArrowTable):
        return _parquet(source)
    if isinstance(source, Mapping) and any(getattr(c, "unit", None) for c in source.values()):
        from astropy.table import Table as WithUnits

        return _ecsv(WithUnits(dict(source)))
    if hasattr(getattr(source, "columns", None), "units"):
        return _ecsv(_of_fits(source))
    if isinstance(source, Mapping):
        return _csv(list(source), zip(*map(_values, source.values()), strict=True))
    if names := _field_names(source):
        return _csv(names, source.tolist())
    return _of_rows(list(source))


def _of_rows(rows: list[Any]) -> bytes:
    """Rows that name their values are read by those names, and others by position."""
    if rows and all(hasattr(row, "colnames") for row in rows):
        from astropy.table import vstack

        # An Astropy row's units and frame are in its table.
        table = rows[0].table
        is_one = all(row.table is table for row in rows)
        return _ecsv(table[[row.index for row in rows]] if is_one else vstack(rows))
    if rows and all(hasattr(row, "array") and hasattr(row, "field") for row in rows):
        from astropy.table import vstack

        # So are those of a row of FITS.
        arrays = {id(row.array): row.array for row in rows}
        tables = {key: _of_fits(array) for key, array in arrays.items()}
        runs = groupby(rows, lambda row: id(row.array))
        return _ecsv(vstack([tables[key][[row.row for row in run]] for key, run in runs]))
    named = [_by_name(row) for row in rows]
    if rows and all(named):
        names = list(dict.fromkeys(name for row in named for name in row))
        return _csv(names, ([row.get(name) for name in names] for row in named))
    cones = (tuple(_values(row)) for row in rows)
    return _csv(_CONE, (cone + ("",) * (len(_CONE) - len(cone)) for cone in cones))


def _of_fits(records: Any) -> Any:
    from astropy.table import Table as WithUnits

    columns = zip(records.columns.names, records.columns.units, strict=True)
    units = {name: unit for name, unit in columns if unit}
    return WithUnits({name: records[name] for name in records.columns.names}, units=units)


def _by_name(row: Any) -> dict[str, Any]:
    """Empty unless the row has names, as a dict, a pandas Series and a database's row have."""
    if hasattr(row, "_asdict"):
        if any(re.fullmatch(r"_\d+", field) for field in row._fields):
            raise ValueError(f"these rows have lost some names, {row._fields}: give their table")
        # A named tuple with no RA may have the user's own words for a cone's values.
        return dict(row._asdict()) if any(map(_RA.search, row._fields)) else {}
    names = row.keys() if hasattr(row, "keys") else _field_names(row)
    return {name: row[name] for name in names if isinstance(name, str)}


def _field_names(records: Any) -> Sequence[str]:
    """Those of NumPy's records."""
    return getattr(getattr(records, "dtype", None), "names", None) or ()


def _values(row_or_column: Any) -> Any:
    """Going through text would give its letters, and through a dict its keys."""
    if isinstance(row_or_column, str | bytes | Mapping):
        raise TypeError(f"a watchlist's row or column is a list, not {row_or_column!r:.40}")
    return row_or_column


def _of_pandas(frame: Any) -> bytes:
    levels = [name for name in frame.index.names if name is not None and name not in frame]
    frame = frame.reset_index(levels) if levels else frame.copy(deep=False)
    for at, kind in enumerate(frame.dtypes):
        if kind.kind in "OS":
            # Series.map would turn whole numbers beside a missing one into floats.
            cells = frame.iloc[:, at].astype(object)
            frame.isetitem(at, type(cells)(list(map(_text, cells)), cells.index, object))
    frame.insert(0, _ROW, range(len(frame)), allow_duplicates=True)
    # In quotes, a name such as #1 does not start a comment.
    return str(frame.to_csv(index=False, quoting=csv.QUOTE_NONNUMERIC)).encode()


def _ecsv(table: Any) -> bytes:
    """ECSV keeps the units and the frame, for the cluster to convert or refuse."""
    numbered = table.copy(copy_data=False)
    # Astropy does not quote a name such as #1, so no name may begin its line.
    numbered.add_column(range(len(table)), index=0, name=_ROW, rename_duplicate=True)
    text = io.StringIO()
    numbered.write(text, format="ascii.ecsv")
    return text.getvalue().encode()


def _parquet(table: Any) -> bytes:
    file = io.BytesIO()
    if type(table).__module__.startswith("polars"):
        table.write_parquet(file)  # Its users need not have pyarrow.
    else:
        import pyarrow.parquet

        pyarrow.parquet.write_table(pyarrow.table(table), file)
    return file.getvalue()


def _csv(names: Sequence[str], rows: Iterable[Iterable[Any]]) -> bytes:
    text = io.StringIO()
    table = csv.writer(text, quoting=csv.QUOTE_NONNUMERIC)
    table.writerow([_ROW, *names])
    table.writerows([number, *map(_text, row)] for number, row in enumerate(rows))
    return text.getvalue().encode()


def _text(value: Any) -> Any:
    """FITS gives names as bytes."""
    return value.decode() if isinstance(value, bytes) else value
