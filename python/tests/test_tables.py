"""A watchlist in memory is read by the names of its columns, whichever library holds it."""

from collections import namedtuple

import numpy
import pandas
import polars
import pyarrow
import pytest
from astropy.table import Column, MaskedColumn, QTable, Table

import skytile

NAMES = ["#1", "β Pic"]
# Two rows of two numbers can be read crosswise, and dec before ra by position.
COLUMNS = {"name": NAMES, "dec": [-0.25, -0.5], "ra": [86.5, 10.5]}
AS_BYTES = COLUMNS | {"name": [name.encode() for name in NAMES]}
ROWS = list(zip(*COLUMNS.values(), strict=True))
IN_RADIANS = Table(
    COLUMNS | {"ra": numpy.radians(COLUMNS["ra"])}, units={"ra": "rad", "dec": "deg"}
)

TABLES = {
    "astropy": Table(COLUMNS),
    "astropy with bytes": Table(AS_BYTES),
    "pandas": pandas.DataFrame(COLUMNS),
    "pandas with bytes": pandas.DataFrame(AS_BYTES),
    "pandas with an index": pandas.DataFrame(COLUMNS).set_index("name"),
    "pandas with an index that it keeps": pandas.DataFrame(COLUMNS).set_index("name", drop=False),
    "pandas with two indexes": pandas.DataFrame(AS_BYTES).set_index(["name", "ra"]),
    "polars": polars.DataFrame(COLUMNS),
    "pyarrow": pyarrow.table(COLUMNS),
    "pyarrow batch": pyarrow.record_batch(AS_BYTES),
    "numpy records": numpy.rec.fromarrays(list(AS_BYTES.values()), names=list(AS_BYTES)),
    "columns": COLUMNS,
    "dicts": [dict(zip(COLUMNS, row, strict=True)) for row in ROWS],
    "named tuples": [namedtuple("Star", list(COLUMNS))(*row) for row in ROWS],
    "astropy columns beside lists": COLUMNS | {"ra": IN_RADIANS["ra"], "dec": IN_RADIANS["dec"]},
    "wide astropy": Table(
        COLUMNS | {f"g_fit{n}": Column([1, 2], description="a flux " * 20) for n in range(1200)}
    ),
    "astropy with a long history": Table(
        COLUMNS,
        meta={
            "HISTORY": ["step"] * 5000,
            "comments": [f"line {n}" for n in range(5000)],
            "config": "x" * 200_000,
            "keywords": {f"KEY{n}": {"value": n} for n in range(5000)},
        }
        | {f"KEY{n}": n for n in range(5000)},
    ),
    "astropy with long descriptions": Table(
        {
            name: Column(values, description="word " * 40_000, meta={"doc": "x" * 200_000})
            for name, values in (COLUMNS | {"fit": [1, 2]}).items()
        }
    ),
    "astropy rows": list(IN_RADIANS),
    "rows of two astropy tables": [IN_RADIANS[0], IN_RADIANS.copy()[1]],
    "numpy rows": list(pandas.DataFrame(COLUMNS).to_records()),
    "pandas iterrows": [row for _, row in pandas.DataFrame(COLUMNS).iterrows()],
    "pandas itertuples": list(
        pandas.DataFrame(ROWS, columns=["name", "DEJ2000", "RAJ2000"]).itertuples()
    ),
    "tuples": [(ra, dec, None, name) for name, dec, ra in zip(*AS_BYTES.values(), strict=True)],
}


@pytest.fixture(scope="module")
def matches(cluster):
    cluster.save([(ra, dec, 900, 10) for _, dec, ra in ROWS])
    client = skytile.Client(cluster.urls[0])
    bounds = {"from_exposure": cluster.last, "until_exposure": cluster.last}

    def of(watchlist):
        alerts = client.alerts(watchlist=watchlist, radius=2, matches=True, **bounds)
        return sorted(
            (each["row"], each["name"], alert["detection"]["ra"])
            for alert in alerts
            for each in alert["matches"]
        )

    return of


@pytest.mark.parametrize("kind", TABLES)
def test_every_kind_of_table_gives_the_same_matches(matches, kind):
    assert matches(TABLES[kind]) == [(0, NAMES[0], 86.5), (1, NAMES[1], 10.5)]


@pytest.mark.parametrize("kind", [polars.DataFrame, pyarrow.table])
def test_a_square_table_is_not_read_crosswise(matches, kind):
    square = kind({name: COLUMNS[name] for name in ("ra", "dec")})
    assert matches(square) == [(0, None, 86.5), (1, None, 10.5)]


@pytest.mark.parametrize("fields", ["x y", "glon glat", "Index x y"])
def test_rows_with_unknown_names_are_not_read_by_position(matches, fields):
    star = namedtuple("Star", fields)
    with pytest.raises(skytile.Refused, match="no column ra"):
        matches([star(*[1.0] * len(star._fields))])


@pytest.mark.parametrize(
    "meta",
    [
        {"RADESYS": "FK4"},
        {"keywords": {"equinox": {"value": "B1950"}}},
        {"comments": ["a survey", "RA in hours"]},
        {"ra_unit": "hours"},
    ],
)
def test_metadata_that_bears_on_the_cones_is_still_heeded(matches, meta):
    table = QTable(
        COLUMNS | {"ra": [8.5, 10.5], "fit": Column([1.0, 2.0], unit="nJy", description="kept")},
        meta={"HISTORY": ["step"] * 5000} | meta,
    )
    with pytest.raises(skytile.Refused, match=r"FK4|1950|hours"):
        matches(table)
    assert (table["fit"].info.description, len(table.meta)) == ("kept", 2)


@pytest.mark.parametrize(
    "remark",
    [
        "R.A. in hours",
        "RAJ2000 in hours",
        "Units: hours, degrees, arcsec",
        "alpha in hours",
        "Rektaszension in Stunden",
        "search cones in arcmin",
    ],
)
@pytest.mark.parametrize("place", ["comments", "a long history", "description", "keywords", "any"])
def test_a_remark_in_any_words_reaches_the_cluster(matches, remark, place):
    meta = {
        "comments": {"comments": [remark]},
        "a long history": {"comments": [*(f"line {n}" for n in range(5000)), remark]},
        "description": {"description": remark},
        "keywords": {"keywords": {"note": {"value": remark}}},
        "any": {"a": {"b": ["x" * 200_000 + " " + remark]}},
    }[place]
    with pytest.raises(skytile.Refused, match="state the true unit"):
        matches(Table({"RAJ2000": [10.0], "DEJ2000": [2.0], "radius": [5.0]}, meta=meta))


@pytest.mark.parametrize("kind", [Table, pandas.DataFrame, polars.DataFrame, pyarrow.table, dict])
def test_what_a_wide_table_says_in_other_columns_reaches_the_cluster(matches, kind):
    wide = COLUMNS | {f"fit{n}": [1, 2] for n in range(200)}
    assert len(matches(kind(wide | {"equinox": [2000, 2000]}))) == 2
    for other in ({"equinox": [2000, 1950]}, {"is_fk4": [1, 1]}):
        with pytest.raises(skytile.Refused, match="ra=ICRS"):
            matches(kind(wide | other))


def test_the_text_of_a_column_or_a_data_frame_reaches_the_cluster(matches):
    frame = pandas.DataFrame(COLUMNS)
    frame.attrs["about"] = "B1950"
    for table in (frame, Table(COLUMNS | {"fit": Column([1, 2], description="B1950")})):
        with pytest.raises(skytile.Refused, match="B1950"):
            matches(table)


def test_columns_may_be_named_and_units_stated(matches, cluster):
    client = skytile.Client(cluster.urls[0])
    given = {
        "watchlist": b"# B1950 no more\nx,y\n0.7,-0.5\n",
        "watchlist_columns": "ra=x,dec=y",
        "watchlist_units": "ra=h,ICRS",
        "radius": 2,
    }
    (alert,) = client.alerts(from_exposure=cluster.last, until_exposure=cluster.last, **given)
    assert alert["detection"]["ra"] == 10.5
    assert len(client.light_curves(**given)) == len(client.objects(**given)) == 1


def test_rows_that_disagree_in_kind_or_unit_are_refused(matches):
    with pytest.raises(TypeError, match="rows 0 and 1"):
        matches([namedtuple("Star", "dec ra")(1, 2), (3, 4)])
    with pytest.raises(ValueError, match="ra in both rad and deg"):
        matches([IN_RADIANS[0], Table(COLUMNS, units={"ra": "deg", "dec": "deg"})[1]])


@pytest.mark.parametrize(
    "names",
    [
        MaskedColumn(NAMES, mask=[False, True]),
        numpy.ma.array(NAMES, mask=[False, True]),
        pandas.Series([NAMES[0], None], dtype="string"),
        pyarrow.array([NAMES[0], None]),
        [NAMES[0], numpy.nan],
        [NAMES[0], numpy.float32("nan")],
        [NAMES[0], None],
    ],
)
@pytest.mark.parametrize("others", [COLUMNS, dict(IN_RADIANS.columns)])
def test_a_missing_name_stays_missing(matches, names, others):
    assert matches(others | {"name": names}) == [(0, NAMES[0], 86.5), (1, None, 10.5)]


@pytest.mark.parametrize(
    ("ra", "dec", "name"),
    [
        ("_RAJ2000", "_DEJ2000", "MAIN_ID"),
        ("Right Ascension", "Declination", "Target name"),
        ("ALPHA_J2000", "DELTA_J2000", "designation"),
        ("coord_ra", "coord_dec", "name"),
    ],
)
def test_a_wide_table_keeps_the_columns_that_are_read(matches, ra, dec, name):
    wide = TABLES["wide astropy"].copy()
    wide.rename_columns(["ra", "dec", "name"], [ra, dec, name])
    assert matches(wide) == [(0, NAMES[0], 86.5), (1, NAMES[1], 10.5)]


def test_bytes_in_another_encoding_are_refused(matches):
    with pytest.raises(UnicodeDecodeError, match="utf-8"):
        matches(pandas.DataFrame(COLUMNS | {"name": [b"\xb5 Cep", b"B"]}))


def test_a_long_number_as_a_name_keeps_its_digits_beside_a_missing_name(matches):
    names = pandas.Series([4295806720123456789, None], dtype=object)
    assert matches(pandas.DataFrame(COLUMNS | {"name": names}))[0][1] == "4295806720123456789"


@pytest.mark.parametrize(
    "watchlist", [["10", "20"], {"ra": "10", "dec": "20"}, pandas.DataFrame(COLUMNS).to_dict()]
)
def test_neither_letters_nor_keys_are_taken_for_values(matches, watchlist):
    with pytest.raises(TypeError, match="is a list"):
        matches(watchlist)
