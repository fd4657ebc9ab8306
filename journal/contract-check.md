# Checking the public interface from outside

## The problem

Every test so far was written together with the code under it. This check used only the public interface, with stock
clients, against real clusters on a machine that other work shared (load 60 to 140 on 32 cores). Figures are single runs.

## What held

- 19,100 alerts at the poles, RA 0 and the corners of faces, with twins, ties and NaN, matched a plain Python version of the
  association rule on healpy, at radii of 2 and 10 arcsec.
- Whole response bodies were the same on 1, 3 and 5 nodes at tile orders 6, 10 and 13. With `progress=true` that holds only
  between heartbeats. The end-to-end test compared alerts alone, and now compares bodies in four forms.
- 150 random mixes of stream bounds, 33 conditions, mocpy's four forms of MOC, pyvo's cone search, about 100 ingest corners,
  data folders deleted, emptied and rolled back, and Kafka through confluent-kafka with the leader killed.

## What did not

Three kinds of request with no token ended a node or stopped its ingest. Each was within every stated limit. The limits counted
bytes on the wire, and the cost lay in what the bytes became.

| request | what happened | now |
| --- | --- | --- |
| 64 at once of a 4 KB compressed Avro watchlist with a million rows | out of memory: bodies under 32 KiB were not counted | filters are made in turns and counted until their stream is; acknowledgments took at most 0.3 s |
| 4,000 connections, each with 8,100 empty headers | out of memory: Netty bounds the bytes of headers, not their number | 100 headers; status answered in 0.14 s |
| 48 replays whose `where` had 80 remainders such as `flux * 1e300 % 1e-300` | an upload starved on its event loop, and was refused as too slow | costly filters run on threads of their own; acknowledgments took 0.04 s |

Moving all filters off the event loops would be more even, but adds a hop to every window of every subscriber, and was not timed.
Many cheap filters on long replays still share the loops with uploads.

STIL, which read VOTables at the time, dropped the last row of a binary one that was cut within it. Our own reader walks the rows, and holds them against `nrows`.

## When is a watched file whole?

No wait is proof, since nothing in CSV or Avro marks an end. Demanding a marker would make `cp` do nothing. A long wait for all
would punish writers that do the right thing. So a file that is written in place now waits 20 s, which is under an exposure's
cadence, and one that was renamed into place waits 1 s. Comparing ctime with mtime does not show a rename, because both can fall in
one tick of the kernel's clock; a creation event with no write after it does. A writer that closes its file between whole rows and
pauses for over 20 s is still taken too early. The watcher then holds the queue when the file grows.

## Two tests that their author had changed

- The audit test falsifies an alert that has no twin, so that exactly one promise breaks. That left wrong twins untested. A new test
  falsifies each of two twins in four ways.
- The tools test no longer expects core-seconds from a run in which a node is killed. The old expectation was wrong, since a dead
  process's time cannot be read. Every other assertion on that run stands, and the figure is asserted on a run without faults.

## Left as it is

An infinite flux is a 400. So is a CSV row that starts with `#` in an ignored first column, which could be a comment.
## Following the manual as a new user

A later check ran the manual's examples from a fresh clone on two cores, with the benchmarks scaled down. It found three faults.

| fault | why the tests missed it | now |
| --- | --- | --- |
| After the embedded brokers were killed, `cluster up` said "ready" in 1.3 s, with none of them listening | It asked the publisher, which had nothing to send and so had noticed nothing. The fault test first waited for it to notice | It waits for the last broker's port: 9.5 s |
| An idle node took 3.3 GiB at its start, whatever the machine had, so the README's three took 10 | Tests turn the warm-up off | Memory is taken early only where all of a host's nodes fit. With `MemAvailable` faked as 6 GB, each started with about 1 GiB |
| The watcher could save an exposure short after its own downtime | A test demanded the very inference | See [sending files](sending-files.md#renames-that-nobody-saw) |

Shrinking `memory-mib` to fit the machine was the other cure for the second. It would have made the limits on exposures depend on
the machine, and silently.
