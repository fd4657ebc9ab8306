# Reading tables

## The problem

A crowded exposure is 400,000 rows, 26 MB of CSV, and the whole way from upload to acknowledgment has 0.3 s. At the other
end, an archive has 13,637 exposures of one or two rows, so a request's fixed cost matters too. The same bytes come from
strangers' programs and from spreadsheets, so the reader must bound what a body can cost and must not misread an untidy one.

All figures are from a 32-core machine that other work shared, with load averages of 13 to 77.

## CSV

Core-milliseconds to turn 400,000 rows of seven columns into numbers on one thread, three alternating runs after warm-up:

| reader | runs |
| --- | --- |
| Commons CSV, `Double.parseDouble` | 570, 878, 472 |
| univocity, the same | 405, 485, 487 |
| FastCSV, the same | 802, 455, 350 |
| **FastCSV's callbacks, FastDoubleParser on its buffer** | **453, 143, 190** |

The libraries are alike within the noise. What pays is making no `String` for a cell, and FastCSV hands over its buffer.
univocity can guess the separator, but a guess can be wrong without a word. Here the header is simply the first line that
names two wanted columns under one of five separators, which settles titles and comments as well.

A body is cut at line feeds into up to 60 pieces, each with its own parser. That is wrong if a quoted value holds a line feed,
so a quote anywhere after the first piece means one thread (0.13 to 0.44 s for 400,000 rows). Counting quotes to find safe cuts was
rejected: one inch mark in a comment inverts the count.

Parsing, checking, sorting and the register's entry together, warm, as median wall (worst) and core time in ms:

| rows | CSV | CSV, 200 parts | Avro | Avro, 200 parts |
| --- | --- | --- | --- | --- |
| 400,000 | 17 (32), 278 | 16 (24), 259 | 10 (19), 113 | 10 (25), 113 |
| 40,000 | 3.9 (8), 27 | 3.8 (11), 29 | 3.0 (8), 11 | 3.0 (8), 14 |
| 1 | 0.011 | 0.007 | 0.002 | 0.002 |

The content hash is a hash of the hashes of 8,192-row stripes, so that it runs on all cores; with the footprint it takes 2 to 2.5 ms
of the above. The pile-up limit first counts pairs in hash buckets, which can only overcount, and sorts the cells only if that
count is past the limit.

A flux in text is read as a double and then rounded. So a table of doubles gives the same content as CSV and as Avro.

## Avro

The library's file reader sizes its buffers by what the file declares and unpacks blocks without a bound, so the container is
walked by our code, over the library's decoder. Bounding bytes was not enough, for three reasons:

- Nulls and empty records take no bytes. An array can declare 2^63 of them in ten bytes, and sixty records that each hold
  the previous one twice do the same. Hence a budget of 8 values a byte.
- An xz block of a few bytes can ask for a 64 MiB dictionary, on each of 32 threads. Three are unpacked at a time.
- The first version added rows to the request's count only by the 1,024, so thousands of short pieces escaped it.

With a 1 GiB heap on 16 cores, 200 parts of bombs are refused in 0.07 s (zstandard, Snappy), 0.3 s (deflate, xz) and 1.2 s
(bzip2). 51 million rows are refused in 0.65 s, and two million bad rows are counted in 1.2 s.

## The astronomers' formats

The plan was STIL for all of them. Files with one spoiled cell showed that it is a forgiving reader, which is wrong here: in ECSV and in
a VOTable's `TABLEDATA`, a flux of `abc` became unmeasured and a chip of `abc` became chip 0, with no error. It also took a FITS file
cut inside its last extension's header for a whole one. So:

| format | read by |
| --- | --- |
| FITS | STIL, after a check that the size is a multiple of 2,880 |
| VOTable | At first STIL, after a pass that checked each text cell and refused references to other documents. That pass has since [become the reader](table-declarations.md#reading-files-from-anyone), and STIL reads only FITS |
| ECSV | the CSV reader, with units from the YAML header |
| Parquet | Apache Parquet through parquet-floor, 10 MB and no Hadoop |

Hardwood reads Parquet in 0.6 MB, but the export needs a writer too, and one library was preferred to two. Astropy writes a masked
column to Parquet as its values and a second `NAME.mask` column, so the mask is honoured; otherwise whatever lay under it would be
saved as a flux. While STIL read VOTables, it also dropped a last partial row of a binary one whose XML was intact, so the first pass had to walk those rows too.

Of some 200 rewritings of small samples (line ends, encodings, separators, titles, spellings), those refused but worth reading
were names with spaces and the Unicode minus sign. Both now read. Decimal commas stay refused, since `123,456` can mean two
things. Seeded damage to 500,000 CSV bodies, 300,000 Avro bodies and 37,500 files gave only results and plain refusals.
