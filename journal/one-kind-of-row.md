# One kind of row

## The problem

A survey wants to declare up to 128 columns of its own, and get them back bit for bit. A row had seven shapes (`RowBatch`, `Spool`, `Exposure`, `Slice`,
`CurveBlock`, `Curve`, `LightCurves`), and each copy from one to the next named the columns one by one. A path that forgot a new column would have
failed no check: a repair, a move or a backup would have written nulls, and `CurveBlock.repack` left out unknown columns on purpose.

Three more conditions came with it. A survey that declares nothing must keep its hashes and its speed. A column that histories lack must cost a reader
of histories nothing. And release 3 must go on sharing a cluster, a feed and a backup with this one while no column exists.

All figures are from made-up values: log-normal floats, and a long that one row in ten has. "3 columns" are two floats and that long, and "100" are floats.
Times are processor time on a busy machine, best of nine, and good to about a third.

## In memory: by rows

| layout | bytes a row, 3 and 100 columns | why not |
| --- | --- | --- |
| An array and a bitmap for each column | 16.4, 413 | Every copy must know the columns and join two lists of them. A page with one new row among 100,000 old ones is dense for all. A slice gathers 100 times |
| For each value its number, its type and its bytes | 13, 600 | Half as much again |
| **The same, with neighbours of one kind in a group** | **11.0, 414** | chosen. Add 4 bytes for the row's end |

The first two are arithmetic. Columns were my first plan, since the core columns are so. What decided against them is that a row's string of bytes is
opaque to whatever moves it. There is nothing to forget, no list to pass down, and no work when a column is declared in mid-survey. Equal values
have equal bytes, so the content hash takes them as they are. Avro is by rows too, which suits an alert that is decoded straight into its buffer.
The price is a transposition wherever they are packed, about 10 ns a value each way.

The strings name columns by number, and not by name. The list only grows, and the digest hashes the names.

`DetectionRows` holds the core columns and the extras of batches, exposures and slices, and has the one loop that moves them. `LightCurves` has the one
method that cuts a page. `Slice` keeps its flat components, since release 3 reads those.

## Packed: whichever is shorter

A flush writes one row a block, and many objects are seen only once, so short blocks matter. Bytes a row, by the rows in a block:

| | 1 | 2 | 4 | 8 | 16 | 60 | 512 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 columns | 11.8 | 12.4 | *11.5* | *9.6* | *8.8* | *8.0* | *7.8* |
| 100 columns | 415 | 416 | 416 | 416 | *380* | *351* | *350* |

Italics are packed by columns. With a header for each column, a single row of 100 floats would take 700 bytes, so the codec keeps both forms.
Exposure files and runs use the same one.

## In a run: two sides

| layout | what a reader of histories pays for the other columns |
| --- | --- |
| More columns in `CurveBlock` | All their bytes and their checksum: 375 bytes a detection in place of 24 |
| Blocks of their own, with ends and checksums in the leaf | About 7 bytes an entry, which is a quarter more index for association |
| The same, written after each leaf's blocks | A field is one stretch for each leaf, where it was one in all. To bound the writer, leaves would end after ten long blocks, and each has a time table |
| A table of their own in the run | Nothing, but a merge needs two passes, and a patch of one run would part a curve from its columns |
| **Sides with indexes of their own; the others are streamed, and the rest is held back** | **32 bytes a leaf** |

Only the last was built. Its cost is one more dependent read for each leaf, for those who do want a side.

| 2,000 objects, 60 visits | none | 3 | 3, two in histories | 100 | 100 in histories |
| --- | --- | --- | --- | --- | --- |
| disk, bytes a detection | 24.2 | 32.4 | 32.5 | 375 | 376 |
| read for a live alert's history, bytes a detection | 18.0 | 18.0 | 25.1 | 18.0 | 369 |
| that read, ns a detection, with the alert's own row | 16.5 | 17.4 | 76 | 17.9 | 940 |
| flushes and the merge, ms | 40 | 60 | 94 | 500 | 580 |

Columns of histories are slow to read as it stands: they are unpacked into rows, and then copied again. Nothing builds alerts from them yet. The decoder that does should go from the packed side to its own buffer.

| an exposure of 40,000 rows | none | 3 | 100 |
| --- | --- | --- | --- |
| file, bytes a row | 19.9 | 27.8 | 366 |
| reading Avro; hash; packing; unpacking; slicing, in ms | 3; 1; 1.5; 1; 0.8 | 4; 1.5; 2.5; 3; 1.3 | 37; 11; 45; 47; 4 |

## Pages: the core stays Avro

The plan was for pages to carry all columns packed. That takes 25 bytes a detection, where Avro records take 39 and plain arrays 49. But release 3 reads and writes
only the records, and refuses a parameter that would ask for another form. So both forms would have had to stay, with a way to agree on one, and
look-ups want the records anyway. The records' schema is the same in every survey, so they cannot lose a column that they never hold.
Pages therefore have the extras beside the records. Whole copies are to ship runs as they are, which saves more than packing would.

Release 3 skips a component that it does not know. So a page with extras goes out in a format that it refuses by name, and a run with extras lists a needed column.
This release refuses any unknown column in a run. No release ever wrote one that could be skipped.

## Reading tables

A value is not converted, whatever its unit. NaN is a value in a float or a double, and null in the other types, since pandas and FITS write gaps so.
FITS has no other null for a float, so there a masked float comes back as NaN unless the file has Astropy's column of masks.
Text is read as a double and then rounded, as a flux is, so a value is the same content in every format.

Four faults in the readers were harmless while such columns were ignored. Three showed in the code, and a test found the last. Avro's booleans were not read. A VOTable's unknown boolean was false.
A long's null marker was compared as a double, and so equalled its neighbours. And a later header in a CSV file could swap two declared columns unnoticed.

Only the ledger knows which columns count for an upload, since a resend has those of its own time. Asking first would add a round trip to every upload.
So a node reads under the last new exposure's columns, and again if the ledger names others. A fault under that guess is no refusal until the ledger has confirmed the columns.

Two million rows of 128 doubles would be 2 GB. The limit of 96 MB keeps reading within its share of memory. It allows 3 columns at any size, and 100 floats for 230,000 rows.

## The cost of declaring nothing

Two nodes ran side by side, with and without this change, and took the same 140 exposures of 40,000 detections in turns, each with one whole subscriber.
These are core-seconds for each of the last 80, in three runs with new processes:

| before | 0.624 | 0.637 | 0.641 |
| --- | --- | --- | --- |
| after | 0.641 | 0.628 | 0.653 |

That is 1% more on average, and within the scatter. `bench ordinary` with twelve exposures could not have shown it: the compiler was still at work, and they fell from 1.1 to 0.5.
