# Making JSON and deflate cheaper

## The problem

In [the uneven population](uneven-subscribers.md), a tenth of all history entries went out as JSON, Arrow, Zstandard or deflate. An entry takes a socket about 10 core-ns, and [took](cost-of-sending.md) 516 in JSON and 909 in deflate.
By arithmetic that was over a quarter of the 24 cores.

Single formats were timed on one Zen 5 thread with a node's compiler flags, on 4,000 made-up entries of 40 bytes, as the best of many rounds. Shares are from single profiles of a busy node.

## Deflate

| encoder | ns an entry, histories of 1,000 | bytes an entry | ns, histories of 60 | bytes |
| --- | --- | --- | --- | --- |
| zlib at level 1, as before | 894 | 31.6 | 653 | 25.3 |
| zlib, Huffman codes only | 260 | 35.8 | 310 | 35.5 |
| `QuickDeflate`, chosen | 168 | 31.9 | 147 | 25.7 |
| Zstandard at level 1, for comparison | 73 | 32.8 | 88 | 26.8 |

Huffman codes alone are one line, but give up half or more of what a subscriber asked to save. The only binding of libdeflate that we found is at 0.1.0, and is one more native library, so we did not try it.
That left an encoder of our own: one look in a table for each repeat, and one code for the block. zlib reads its output in a seeded test. Blocks of under 2 kB are 6% larger than zlib's.
Its bytes differ from release 3's, but no longer depend on the machine's zlib.

## JSON

| change | gain by itself |
| --- | --- |
| Jackson 3 writes the numbers straight into bytes | 268 to 169 ns an entry, with a table of times' texts in both |
| The text goes straight to the slabs that it is sent from | not timed. It had passed through five arrays |
| No table of times' texts | Alone it cost nothing that we could measure. On a node it was never in the processor's cache, and took two fifths of JSON's time |
| A long history's text is kept in stretches of 176 entries, and its next alert is sent from them | 5.0% of a node to 1.7% |

Jackson 2.23 still gives a number only as a `String`, so the small core of Jackson 3 is a second dependency. Among six million doubles and floats, the differences from Java's text that we looked at were all among the tiniest, such as `5.0E-324` for `4.9E-324`.
Subnormal numbers therefore still go through Java, and a seeded test holds the text against Jackson 2's.

Stretches gain only where objects come back before about 80 MiB of other text has passed. We did not keep deflate's the same way: separate blocks lose the repeats between alerts, which by the table above are a fifth of the bytes where histories are short.

## Sixteen streams of nearly the same JSON

`bench json --scale 0.25` had gone from 1.4 s in 3.1.0 to 2.1 s. The streams drifted further apart than the cache of rendered blocks reached, while the chunks' memory lay unused.

- **The chunks now lend it** for as long as blocks are really shared. In four exposures, 20.4 GB of rendering fell to 4.5, and its threads' time from 58 core-seconds to 19.
- **That alone made the wait no better:** 2.4 s, on a machine that lost time to its host, with half of the processor time. Streams that keep together all waited at the line that one was rendering. Each now first renders the lines that nobody has begun.
