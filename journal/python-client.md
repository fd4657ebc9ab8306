# The Python client

## The problem

A follow-up program must neither miss nor repeat an alert when a node dies or the program does. No library can make a
user's action atomic with its own bookkeeping, so the question was how small the doubt can be made, and at what cost.

## The position file

Saving at each exposure's end would repeat up to 400,000 alerts after a crash. A rename and a sync after each alert costs a
disk flush each. The file is instead one short line, overwritten in place after each alert and synced at most once a
second. A crash then repeats one alert, which a primary key absorbs. Its cost is within the noise of the light rows below.

## A cut inside the headers

The first version took a live stream's start from the header `Skytile-From`. A test that cuts connections at random bytes
showed that Python's HTTP client takes headers that stop early for whole ones. The header could be missing, and could as
well have lost its last digits and named a wrong exposure. The start now comes from the first `Progress` record, which
cannot be half read, and an answer that does not parse counts as a cut.

## Speed

One ordinary exposure, 40,000 alerts and 81 MB, replayed twice from three nodes; CPython 3.12 and fastavro 1.12, on 32 cores
that were shared at a load average of about 30. Times for parts include starting the processes.

| how | seconds | alerts a second |
| --- | --- | --- |
| whole | 3.5, 4.0 | 11,000 |
| 4 parts | 1.6, 1.3 | 28,000 |
| 8 parts | 0.99, 0.98 | 41,000 |
| 16 parts | 0.75, 0.76 | 53,000 |
| `history=False` | 0.56, 0.25 | 71,000 to 160,000 |
| the same, with a position file | 0.37, 0.33 | 116,000 |

Nearly all the time goes to making a dictionary of each earlier detection. At that rate a crowded exposure takes one process
about 36 s, which is longer than the cadence, so a reader of everything in the galactic plane needs parts.

## Faster histories

That last paragraph blamed the dictionaries, and was half wrong. The same dictionaries can be had in half the time; the rest was
fastavro reading eight fields, a call at a time. These prototypes decoded 39,686 alerts with 48 earlier detections each, from
memory, three times:

| how | alerts a second | |
| --- | --- | --- |
| fastavro | 22,000-23,000 | |
| fastavro, with a reader's schema that lacks `history` | 33,000-34,000 | skipping is nearly as dear as reading |
| a regular expression finds detections, `struct` reads them | 26,000-28,000 | varints are slow in Python |
| it finds them, NumPy reads a block's columns, then dictionaries for the block | 38,000-41,000 | |
| the same, with dictionaries for one alert at a time | 43,000-45,000 | the default |
| the same, with NumPy arrays and no dictionaries | 91,000-92,000 | not kept: programs must be rewritten for it |
| it only finds each history's end | 230,000-233,000 | `history="lazy"` |

The last is ten times as fast, and I wanted it as the default. But an alert is documented as a dictionary, and programs hand it to
libraries written in C. A lazy sequence makes `json.dumps` fail. A subclass of `dict` that fills itself in satisfies `json.dumps`,
but `orjson.dumps` left the history out without a word. So the default makes real lists of real dictionaries, and laziness is asked for.
A compiled extension was not tried: it would need a wheel for each platform, and would still have to make the dictionaries.

fastavro still reads the container and each alert's other fields, by the stream's own schema. If a later recipe changes a detection,
or puts a field after the history, fastavro reads everything. The tests hold both paths against it, on ids and flags of every length.

From three nodes, old and new in turn on three exposures of another seed: 40,000 alerts each, with about 51 earlier detections, on
8 cores at a load of 5 to 7. The last exposure's alerts hashed the same all three ways.

| alerts a second | before | default | `history="lazy"` |
| --- | --- | --- | --- |
| histories not looked into | 20,500, 20,900, 19,600 | 33,400, 37,200, 35,800 | 138,000, 141,000, 140,000 |
| every flux of every history summed | 20,600, 19,600, 19,600 | 35,500, 33,000, 32,800 | 16,600, 16,100, 16,400 |

With `history=False` the new reader gave 155,000 to 173,000 against fastavro's 140,000 to 259,000, so that is left to fastavro.

## The guide shows batches

With a mean history of 200, `alerts()` gave 5,000 to 7,700 alerts a second, `batches()` 40,000 to 49,000, and a bare socket over 100,000. Dictionaries cannot be made much faster, so the guide now works through histories in a batch, and a test runs that example.
It took 0.6 s for 40,000 alerts when one stood out, and 2.1 s when 581 did and became dictionaries.
