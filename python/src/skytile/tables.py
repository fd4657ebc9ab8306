"""Turns a table in memory into a file, which the cluster reads by the names of its columns."""

import csv
import io
import math
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, MappingView, Sequence, Set
from itertools import groupby
from textwrap import wrap
from typing import Any, Protocol, TypeAlias, runtime_checkable

import numpy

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
_RADIUS = re.compile(r"radius(deg(rees?)?|arc(min(ute)?|sec(ond)?)s?)?")
_NAMES = ("name", "targetname", "mainid", "designation")
_ROW = "skytile_row"
"""A first column, so that no row is blank or begins as a comment does."""

_MANY_COLUMNS = 100
_MAY_BE_READ = re.compile(
    r"(^|[.:]|mean|^s)[\W_]*((ra|de|dec|decl)([\W_\d]|$|j2|icrs|deg|m)|radius|right|declin"
    r"|(alpha|delta)[\W_]*j|coord|name|target|main|desig)",
    re.IGNORECASE,
)
"""Begins every name that the cluster takes for a cone's value, and others too."""

_MAY_SAY_HOW = re.compile(r"^eq|equinox|epoch|frame|sys|unit|sign|note|comm|remark", re.IGNORECASE)
"""Is in the names of the other columns whose cells the cluster looks at."""

_FRAME_KEY = re.compile(r"radec?sys|coordsys|frame|equinox")
_LONGEST_COMMENT = 100_000


def table_bytes(source: Any) -> bytes:
    if isinstance(source, AstropyTable):
        return _ecsv(source)
    if isinstance(source, DataFrame):
        if not hasattr(source, "columns"):
            raise TypeError("a Series is one row or column: give a DataFrame, or a list of rows")
        return _of_pandas(source)
    if isinstance(source, ArrowTable):
        return _parquet(source)
    if isinstance(source, Mapping):
        return _of_columns(source)
    if hasattr(getattr(source, "columns", None), "units"):
        return _ecsv(_of_fits(source))
    if names := _field_names(source):
        if _is_astropys(source) and hasattr(source, "mask"):  # Its tolist() drops the mask.
            return _of_columns({name: source[name] for name in names})
        return _csv(names, source.tolist())
    return _of_rows(list(_unlabelled(source)))


def _of_columns(columns: Mapping[str, Any]) -> bytes:
    labels = [each.index for each in columns.values() if isinstance(each, DataFrame)]
    if not all(labels[0].equals(other) for other in labels[1:]):
        raise ValueError("these Series differ in their index: give a DataFrame, or their .values")
    if not any(map(_is_astropys, columns.values())):
        return _csv(list(columns), zip(*map(_values, columns.values()), strict=True))
    from astropy.table import MaskedColumn, Table

    def column(values: Any) -> Any:
        if _is_astropys(values):
            return values
        cells = [_exact(_cell(value)) for value in _values(values)]
        filler = next((cell for cell in cells if cell is not None), 0)
        filled = [filler if cell is None else cell for cell in cells]
        return MaskedColumn(filled, mask=[cell is None for cell in cells])

    return _ecsv(Table({name: column(values) for name, values in columns.items()}))


def _exact(cell: Any) -> Any:
    """As text, if NumPy would round it or could not store it."""
    fits = -(2**63) <= cell < 2**63 if isinstance(cell, int) else isinstance(cell, float | str)
    return cell if fits or cell is None else str(cell)


def _is_astropys(column: Any) -> bool:
    return any(kind.__module__.startswith("astropy.") for kind in type(column).__mro__)


def _of_rows(rows: list[Any]) -> bytes:
    """Rows that name their values are read by those names, and others by position."""
    if _all_or_none([hasattr(row, "colnames") for row in rows]):
        return _of_runs(rows, lambda row: (row.table, row.index), lambda table: table)
    if _all_or_none([hasattr(row, "array") and hasattr(row, "field") for row in rows]):
        if any(len(row) < len(row.array.names) for row in rows):
            raise ValueError("these are parts of rows: give whole rows, or map(tuple, rows)")
        return _of_runs(rows, lambda row: (row.array, row.row), _of_fits)
    named = [_by_name(row) for row in rows]
    if _all_or_none([bool(row) for row in named]):
        names = list(dict.fromkeys(name for row in named for name in row))
        return _csv(names, ([row.get(name) for name in names] for row in named))
    cones = (tuple(_values(_unlabelled(row))) for row in rows)
    return _csv(_CONE, (cone + ("",) * (len(_CONE) - len(cone)) for cone in cones))


def _unlabelled(values: Any) -> Any:
    """A column's name and unit would be lost if its numbers were read by position."""
    name = getattr(values, "name", None)
    if (isinstance(name, str) and name.lower() in _CONE) or getattr(values, "unit", None):
        raise TypeError("these are columns, not rows: give a table, or a dict of named columns")
    return values


def _wanted(names: Sequence[Any]) -> list[int]:
    """The places of the columns to send. A survey's whole table would pass the header's limit."""
    if len(names) <= _MANY_COLUMNS:
        return list(range(len(names)))
    read = {at for at, name in enumerate(names) if _MAY_BE_READ.search(str(name))}
    # The column after a coordinate may hold its minutes.
    return [
        at for at, name in enumerate(names) if {at, at - 1} & read or _MAY_SAY_HOW.search(str(name))
    ]


def _left_out(names: Sequence[Any]) -> list[str]:
    wanted = set(_wanted(names))
    return [str(name) for at, name in enumerate(names) if at not in wanted]


def _comments(texts: Iterable[str]) -> bytes:
    """All other text goes below the rows, where it has no limit, for the cluster to judge."""
    lines = (line for text in dict.fromkeys(texts) for line in wrap(text, _LONGEST_COMMENT))
    # With no separator in it, a comment cannot be taken for a row or a header.
    plain = (re.sub(r'[\s,;|"\0]+', "\N{NO-BREAK SPACE}", line) for line in lines)
    return "".join(f"# {line}\n" for line in plain).encode(errors="replace")


def _texts(value: Any, keys: str = "") -> Iterator[str]:
    """Each value of any metadata, with the keys above it."""
    if isinstance(value, Mapping):
        for key, inner in value.items():
            yield from _texts(inner, f"{keys} {key}")
    elif isinstance(value, list | tuple):
        for item in value:
            yield from _texts(item, keys)
    elif value is not None:
        yield f"{keys}: {value}"


def _all_or_none(are_of_a_kind: list[bool]) -> bool:
    if any(are_of_a_kind) and not all(are_of_a_kind):
        other = are_of_a_kind.index(not are_of_a_kind[0])
        raise TypeError(f"a watchlist's rows are of one kind, but rows 0 and {other} are not")
    return any(are_of_a_kind)


def _of_runs(
    rows: list[Any], place: Callable[[Any], tuple[Any, int]], table_of: Callable[[Any], Any]
) -> bytes:
    """The units and frame of an Astropy or FITS row are in the table that it is from."""
    from astropy.table import vstack

    places = [place(row) for row in rows]
    sources = {id(source): source for source, _ in places}
    tables = {key: table_of(source) for key, source in sources.items()}
    # Stacking would label all of a column's numbers with one of their units.
    units: dict[str, Any] = {}
    for table in tables.values():
        for name in filter(_MAY_BE_READ.search, table.colnames):
            unit = getattr(table[name], "unit", None)
            if units.setdefault(name, unit) != unit and not hasattr(table[name], "to_value"):
                raise ValueError(f"these rows have {name} in both {units[name]} and {unit}")
    runs = groupby(places, lambda each: id(each[0]))
    return _ecsv(vstack([tables[key][[at for _, at in run]] for key, run in runs]))


def _of_fits(records: Any) -> Any:
    from astropy.table import MaskedColumn, Table

    def column(about: Any) -> Any:
        values = records[about.name]
        is_null = isinstance(about.null, int) and values == about.null
        return MaskedColumn(values, about.name, is_null, unit=about.unit or None)

    return Table([column(about) for about in records.columns])


def _by_name(row: Any) -> dict[str, Any]:
    """Empty unless the row has names, as a dict, a pandas Series and a database's row have."""
    if hasattr(row, "_asdict"):
        cells = dict(row._asdict())
        lost = [cell for name, cell in cells.items() if re.fullmatch(r"_\d+", name)]
        if any(_may_be_read(_cell(cell), cells) for cell in lost):
            raise ValueError(f"these rows have lost some names, {row._fields}: give their table")
        return cells
    names = row.keys() if hasattr(row, "keys") else _field_names(row)
    return {name: row[name] for name in names if isinstance(name, str)}


def _may_be_read(cell: Any, names: Iterable[str]) -> bool:
    """Whether a value that has lost its name could be the radius or the name that its row lacks."""
    keys = {name.lower().replace("_", "") for name in names}
    if cell is None or isinstance(cell, bool | numpy.bool_):
        return False
    is_real = isinstance(cell, float | numpy.floating)
    may_be_radius = re.match(r"\s*[-+.\d]", str(cell)) is not None
    has_radius = any(map(_RADIUS.fullmatch, keys))
    return (may_be_radius and not has_radius) or (not is_real and keys.isdisjoint(_NAMES))


def _field_names(records: Any) -> Sequence[str]:
    """Those of NumPy's records."""
    return getattr(getattr(records, "dtype", None), "names", None) or ()


def _values(row_or_column: Any) -> Any:
    """Text would give its letters, a dict its keys, and a set its values in any order."""
    is_unordered = isinstance(row_or_column, Set) and not isinstance(row_or_column, MappingView)
    if is_unordered or isinstance(row_or_column, str | bytes | Mapping):
        raise TypeError(f"a watchlist's row or column is a list, not {row_or_column!r:.40}")
    return row_or_column


def _of_pandas(frame: Any) -> bytes:
    levels = [name for name in frame.index.names if name is not None and name not in frame]
    frame = frame.reset_index(levels) if levels else frame.copy(deep=False)
    comments = _comments([*_left_out(frame.columns), *_texts(frame.attrs)])
    frame = frame.iloc[:, _wanted(frame.columns)].copy(deep=False)
    for at, kind in enumerate(frame.dtypes):
        if kind.kind in "OS":
            # Series.map would turn whole numbers beside a missing one into floats.
            cells = frame.iloc[:, at].astype(object)
            frame.isetitem(at, type(cells)(list(map(_cell, cells)), cells.index, object))
    frame.insert(0, _ROW, range(len(frame)), allow_duplicates=True)
    # In quotes, a name such as #1 does not start a comment.
    return str(frame.to_csv(index=False, quoting=csv.QUOTE_NONNUMERIC)).encode() + comments


def _ecsv(table: Any) -> bytes:
    """ECSV keeps the units and the frame, for the cluster to convert or refuse."""
    numbered = table.copy(copy_data=False)
    texts = list(_texts(table.meta))
    left_out = set(_left_out(table.colnames))
    for name in table.colnames:
        info = table[name].info
        meta = dict(info.meta or {})
        is_placed = hasattr(table[name], "frame") or "pos.eq" in str(meta.pop("ucd", ""))
        texts += [info.description or "", *_texts(meta)]
        if name in left_out and not is_placed:
            numbered.remove_column(name)
            texts.append(name)
    numbered.meta = _of_the_frame(table.meta)
    numbered = numbered.copy()  # A view shares its descriptions with the caller's table.
    for name in numbered.colnames:
        info = numbered[name].info
        info.description = None
        info.meta = {key: value for key, value in (info.meta or {}).items() if key == "ucd"}
    # Astropy does not quote a name such as #1, so no name may begin its line.
    numbered.add_column(range(len(table)), index=0, name=_ROW, rename_duplicate=True)
    text = io.StringIO()
    numbered.write(text, format="ascii.ecsv")
    return text.getvalue().encode() + _comments(texts)


def _of_the_frame(meta: Mapping[Any, Any]) -> dict[Any, Any]:
    """The keywords that declare one. A pipeline's history would pass the header's limit."""
    kept: dict[Any, Any] = {}
    for key, value in meta.items():
        if key == "keywords" and isinstance(value, Mapping):
            kept[key] = _of_the_frame(value)
        elif _FRAME_KEY.fullmatch(re.sub(r"[\W_]", "", str(key).lower())):
            kept[key] = value
    return kept


def _parquet(table: Any) -> bytes:
    file = io.BytesIO()
    if type(table).__module__.startswith("polars"):  # Its users need not have pyarrow.
        names = _left_out(table.columns)
        options = {"metadata": {"left out": "; ".join(names)}} if names else {}
        table[:, _wanted(table.columns)].write_parquet(file, **options)
    else:
        import pyarrow.parquet

        whole = pyarrow.table(table)
        notes = {"left out": "; ".join(_left_out(whole.column_names))}
        chosen = whole.select(_wanted(whole.column_names))
        chosen = chosen.replace_schema_metadata((whole.schema.metadata or {}) | notes)
        pyarrow.parquet.write_table(chosen, file)
    return file.getvalue()


def _csv(names: Sequence[str], rows: Iterable[Iterable[Any]]) -> bytes:
    comments = _comments(_left_out(names))
    if len(wanted := _wanted(names)) < len(names):
        names, rows = (
            [names[at] for at in wanted],
            ([row[at] for at in wanted] for row in map(list, rows)),
        )
    text = io.StringIO()
    table = csv.writer(text, quoting=csv.QUOTE_NONNUMERIC)
    table.writerow([_ROW, *names])
    table.writerows([number, *map(_cell, row)] for number, row in enumerate(rows))
    return text.getvalue().encode() + comments


def _is_masked(value: Any) -> bool:
    return getattr(value, "ndim", None) == 0 and numpy.all(getattr(value, "mask", False)).item()


def _cell(value: Any) -> Any:
    """None for any library's missing value. FITS gives names as bytes."""
    if isinstance(value, float | numpy.floating):
        return None if math.isnan(value) else value
    if hasattr(value, "as_py"):
        return _cell(value.as_py())
    if type(value).__name__ in ("MaskedConstant", "NAType") or _is_masked(value):
        return None
    return value.decode() if isinstance(value, bytes) else value
