# A gauge for steady loads

## The problem

The cases of `bench` sent one exposure at a time to a few hundred alike subscribers, and put every alert through the verifier. Work on long
histories and on thousands of subscribers needs a fixed pace. Half a minute of the target holds three billion history entries, and the verifier
makes a generic Avro record of each. Scripts that only counted alerts could send that load, but would have passed a node that sent wrong bytes.

## What was chosen

[The manual](../docs/reference/tools.md#a-steady-load) describes `paced` and `rate`. The options below were weighed by reasoning, and not timed against each other.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What does a subscriber keep? | The exposure, count, checksum and time of each block | One checksum of the stream, as the older cases keep: it cannot be checked in parallel by exposure, nor for a reader that has not finished, and Arrow's bytes depend on where batches are cut. The bytes themselves: over 100 GB |
| What is a block compared with? | The same number of due alerts, encoded again | Blocks cut by the documented rule: a node that cut them otherwise would be called wrong |
| Who decides what is due? | Plain code beside each filter's text, and a search of its own for watchlists | The server's filters: they are what the speed work rewrites |
| How are histories checked? | The verifier sees a few exposures, always the last, whose histories hold the earlier ones' detections | All exposures: `--verify` allows it, at small scales |
| Where does a wait start? | When the exposure was due | At the acknowledgment: a cluster that saves slowly would then look prompt |
| How does a reader resume? | It keeps its last whole block, and decodes that only after a cut | Fetching the alert that began the block, as the older reader does: a look-up has no matches. From the exposure's start: `after=` would go untested |

The recipes' `hoursVisible` would need an ephemeris in the check. So the fields lie south of -62°, and the filter asks for an altitude of 0, where its answer is always yes.

## What went wrong on the way

- "Fell behind" was first the growth of the wait from the first quarter to the last. An overloaded cluster delivered nearly everything after the sending had ended, so its
  waits were five times the run's length and *fell*. It was reported as keeping pace. The last quarter's wait now has a bound of its own.
- Prompt readers that ran out of patience could still finish while the slow ones were awaited, and the rate was then worked out as if they had been in time. That is now noted when the clock stops.
- Several runs on one cluster broke the verifier's promises, with neighbours and history that it did not know. All fields lie on the same few rings, so they can overlap. Give each run a new cluster.

## The first runs at full size

One run each of af660e05, on a quiet machine of 32 cores, with `--shape 3x8`. That commit has no speed work since 3.1.0, so these are the figures to beat. Every check passed.

| case | result | the nodes' processor time | floor |
| --- | --- | --- | --- |
| `paced --filtered 0 --seconds 10`: 100,000 alerts a second, histories of 1,013, eight parts | a median wait of 0.92 s, growing from 0.71 to 1.09 | 219 ns an entry, on 21 of 24 cores | 9.1 ns for plain sockets |
| `paced --seconds 10 --patience 60`: the same, with 5,000 subscribers asked for | the first quarter waited 65 s, and most exposures had not arrived after 70 s | 1,489 ns an entry | the bytes that came take plain sockets 4.1 s |
| `rate`: 40 exposures of 400,000 | 1.24 million a second published, and 0.42 million delivered | 10 and 47 µs a detection; the busiest node has 54% of the first | plain sockets carry the alerts in 0.7 s of the 38 |

The readers kept at most 1.3 of their 8 cores busy. But a node takes only 1,024 streams, and the cluster was far behind, so that is not yet shown for 5,000 that keep up. A run takes three to four minutes, mostly for loading and checking.
