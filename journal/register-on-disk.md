# The register on disk

## The problem

Every voter held a row for each exposure in its heap, and wrote them all into each snapshot. For the 3.6 million exposures of year ten that was
estimated at 540 MB and 250 MB. With each chip's shift and coverage it is 55 GB, and whoever builds an alert must read coverage as of any exposure.

## Options

| option | verdict |
| --- | --- |
| More heap for the voters | No. Coverage does not fit, and a snapshot is one message |
| On the voters' disks alone | No. Every replica would ask a voter for coverage, and the register would need receipts of its own |
| **Immutable pages on every node, as a part of each replica** | Built. A receipt for a shard then covers the register, so [the rules](../docs/internals/exposure-files.md#the-rules) that keep shards keep it too |
| An embedded database | Not built. Rows only append, and are read by id or by time, so the pages' names are index enough. The simulated disk could not hold it |

[The manual](../docs/internals/register.md) has the files and the argument.

## What it gave

Three nodes were loaded with 3.6 million exposures without coverage, and 20 million objects, on one busy machine. Each register took 646 MiB. The cluster was ready in 13 s.
Exposures of 40,000 detections then waited 0.11 s, the verifier passed, and the largest node held 3.3 of its 4 GiB. A register of 55 GB has not been tried.

```
./skytile load bench crowded --scale 0.1 --grid-objects 20000000 --empty-exposures 3600000 --dir DIR
```

## What went wrong

- **A node whose manifests could not be read claimed no history.** With an older log too, it was let in, and alone it could acknowledge an id that its shards
  had used. It stopped once they could be read, but by then two logs each held an acknowledged exposure. The register is synced before any manifest, so it now speaks for them.
  If it cannot be read either, the node waits 30 s, after which both count as damaged.
- **An intact tail was sometimes set aside.** After reads had failed, a peer's rows could arrive before the next read. The test passed by the order of two
  timers, until another change swapped them. The tail is now read once more before it is set aside.
