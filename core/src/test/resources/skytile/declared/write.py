"""Writes the files in this folder. It needs Astropy and PyArrow."""

import datetime

import astropy.units as u
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.table import MaskedColumn, QTable, Table
from astropy.time import Time

ROW = {"ra": 150.125, "dec": 2.25, "flux": 5.0, "fluxErr": 0.5, "mjd": 61409.25, "band": "r"}


def columns(without="", **changes):
    kept = {name: [value] for name, value in ROW.items() if name not in without.split()}
    return kept | changes


def save(name, table, **options):
    table.write(name, overwrite=True, **options)


def with_keywords(name, table, primary=None, **keywords):
    unit = fits.table_to_hdu(Table(table))
    unit.header.update({key.replace("_", "-"): value for key, value in keywords.items()})
    first = fits.PrimaryHDU(header=fits.Header(primary or {}))
    fits.HDUList([first, unit]).writeto(name, overwrite=True)


def parquet(name, **changes):
    pq.write_table(pa.table(columns(**changes)), name, store_schema=False, write_statistics=False)


save("nanomaggy.fits.gz", QTable(columns(flux=[5] * u.nmgy, fluxErr=[0.5] * u.nmgy)))
save("magnitude.fits.gz", QTable(columns(flux=[19.5] * u.ABmag)))
for frame in ("icrs", "fk4", "fk5"):
    place = SkyCoord([150.125] * u.deg, [2.25] * u.deg, frame=frame)
    save(f"skycoord-{frame}.ecsv", QTable(columns("ra dec", place=place)))
of_date = SkyCoord([150.125] * u.deg, [2.25] * u.deg, frame="fk5", equinox="J2027")
save("skycoord-of-date.fits.gz", QTable(columns("ra dec", place=of_date)))
for scale in ("utc", "tt", "tdb"):
    time = getattr(Time([61409.25], format="mjd", scale="tai"), scale)
    save(f"{scale}.ecsv", Table(columns(mjd=time)), serialize_method="formatted_value")
save("int16-flags.fits.gz", Table(columns(flags=np.array([-32768], "i2"))))
save("float32-mjd.fits.gz", Table(columns(mjd=np.array([61409.25], "f4"))))
save("masked.tbl", Table(columns(flux=MaskedColumn([5.0], mask=[True]))), format="ascii.ipac")
with_keywords("fk4.fits.gz", columns(), RADESYS="FK4", EQUINOX=1950.0)
MIDDLE = {"MJD-AVG": 61409.25, "TIMESYS": "TAI"}
with_keywords("two-times.fits.gz", columns("mjd"), MIDDLE, MJD=61409.2)
with_keywords("primary.fits.gz", columns("mjd band"), {**MIDDLE, "FILTER": "r", "CCDNUM": 17})
with_keywords("mjd-obs.fits.gz", columns("mjd"), MJD_OBS=61409.25)
with_keywords("mjdref.fits.gz", columns(), MJDREF=15020.0)
text = [
    fits.Column(name, "A1" if name == "band" else "F12.4", array=[v]) for name, v in ROW.items()
]
fits.TableHDU.from_columns(text).writeto("ascii.fits", overwrite=True)

units = {name: {"unit": {"flux": "mJy", "fluxErr": "uJy"}.get(name, "")} for name in ROW}
save("vo.parquet", Table(columns(fluxErr=[500.0])), format="parquet.votable", metadata=units)
plain = pa.table(columns())
in_mjy = [f.with_metadata({"unit": "mJy"}) if "flux" in f.name else f for f in plain.schema]
pq.write_table(plain.cast(pa.schema(in_mjy)), "arrow-units.parquet", write_statistics=False)
parquet("uint32.parquet", flux=pa.array([3_000_000_000], pa.uint32()))
parquet("int16-flags.parquet", flags=pa.array([-32768], pa.int16()))
parquet("date.parquet", mjd=[datetime.date(2027, 1, 5)])

# Row n of each is at ra = n / 4 and dec = -n / 8, and has the radius n, or none if 7 divides n.
n = np.arange(200)
radius = pa.array(n, pa.int32(), mask=n % 7 == 0)
cones = pa.table({"ra": n / 4, "dec": [str(-each / 8) for each in n], "radius": radius})
small = {"store_schema": False, "write_statistics": False, "row_group_size": 150}
pq.write_table(cones, "cones-dictionary.parquet", compression="none", **small)
pq.write_table(cones, "cones-lz4.parquet", compression="lz4", data_page_version="2.0", **small)
encodings = {"ra": "BYTE_STREAM_SPLIT", "dec": "DELTA_BYTE_ARRAY", "radius": "DELTA_BINARY_PACKED"}
pq.write_table(
    cones,
    "cones-delta.parquet",
    compression="none",
    use_dictionary=False,
    column_encoding=encodings,
    **small,
)
table = Table(
    {"RAJ2000": n / 4, "DEJ2000": -n / 8, "radius": MaskedColumn(n, mask=n % 7 == 0, dtype="i2")}
)
save("cones.fits", table)
save("cones.vot", table, format="votable", tabledata_format="binary2")
save("cones.tbl", table, format="ascii.ipac")

indexed = pa.Table.from_pandas(pd.DataFrame(ROW, pd.RangeIndex(101, 107, 2, name="source")))
pq.write_table(indexed, "range-index.parquet", row_group_size=2, write_statistics=False)
pq.write_table(indexed.slice(1), "stale-index.parquet", write_statistics=False)

named = pa.table({"name": ["a" * 65, "b" * 1024], "ra": [1.0, 2.0], "dec": [1.0, 2.0]})
pq.write_table(named, "long-names.parquet", write_statistics=False, store_schema=False)
