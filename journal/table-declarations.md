# A table means what it declares

## The problem

Small files, written with Astropy and PyArrow after public bug reports, were saved wrong with exit 0: nanomaggies as nJy, FK4 as
ICRS, UTC as TAI, a `uint32` as negative, a date as an MJD. A watchlist's `radius [arcmin]` was read as arcsec and selected nothing.
The shared cause was that a column had one slot for meaning, its unit, and that watchlists had a reader of their own that skipped even that.

## The decision

Readers only collect `Declaration`s, in the file's spelling. `Declarations` ranks them (user, column, table), and `Conversion` converts or refuses
each one that bears on a field. Files, uploads and watchlists all bind through it.

| Question | Chosen | Why, and what else was weighed |
| --- | --- | --- |
| frames | refuse all but ICRS and FK5 at J2000 | converting FK4 needs an epoch that files seldom give |
| time scales | convert UTC, TT and GPS | ThreeTen-Extra keeps the leap seconds; three dates, one in a day with a leap second, agree with Astropy to 2e-11 d |
| no `TIMESYS` | TAI | FITS says UTC, but the manual always said TAI, and saved exposures must compare equal when sent again. `MJD-AVG` is [now refused](bugs/fits-time-without-timesys.md) without it |
| units | a table of spellings, with a factor | the IVOA's parser (Unity 1.1) did not resolve from Maven Central, and STIL has none |
| a unit on `flux` alone | the error takes it | no survey gives an error in another unit. The reverse, and radians on one coordinate, are refused |
| primary header | after the path | a path that gave the id or band before still does |
| `MJDREF` | refuse | FITS applies it to time columns, and a column called `mjd` may or may not be one |

## Reading files from anyone

A watchlist needs no token, and the libraries allocate what a file declares. From their source: Parquet's decoders size arrays by a run's
header, so five bytes ask for gigabytes, and its footer converter interns column paths in a static map; STIL builds a DOM of a VOTable,
follows its links, expands `TZERO = '1e999999999'`, and reads a bad cell of a VOTable, an IPAC table or an ASCII FITS table as an empty one.

A child JVM with a small heap would bound any library, at the price of a JVM start for every resumed stream. It was not built. Instead each
reader pays a `ReadBudget` before a library allocates. Parquet's library decodes the footer and the values, from pages that are checked here. STIL
decodes FITS cells, from a header cut down to checked layout cards. VOTable and IPAC are read here: the check that guarded STIL already walked every cell.

Two guesses were wrong. STIL trims FITS comments, which silently flattened Astropy's YAML and lost the frame, so those cards are read raw. And
with DTDs turned off, the JDK's parser drops an unknown entity from an attribute (`&m;Jy` became `Jy`) if the document has a DOCTYPE, so the DOCTYPE
is blanked before parsing.

## Measured

On a shared, loaded machine. Reading an upload of 40,000 rows in 200 parts on one thread (best of 150, in alternating runs) took 4.3 to 7.7 ms
before and 5.7 to 7.3 ms after in Avro, and 10.9 to 12.2 ms before and 12.6 to 22.4 ms after in CSV. A watchlist of a million rows, from request to
the end of a one-exposure stream, took 0.7 to 1.2 s as FITS or Parquet (from PyArrow, DuckDB and Polars), 3.1 s as a VOTable and 3.6 s as sexagesimal CSV.
