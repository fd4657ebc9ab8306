# A mirror that first started on a nearly full disk never answered

**Seen once,** in a fault run, with no log kept. **We found no hang, and changed nothing.**

We started new mirrors of a cluster with two exposures, each on a `tmpfs` with little room, asked them after 30 s, and then made room.

| free | what the mirror did | once there was room |
| --- | --- | --- |
| 0 and 8 KiB | It ended with status 1 and "No space left on device", before it listened | It had to be started again |
| 24 KiB, and 600 KiB with the warm-up | `/healthz` said `ok`, and `/readyz` that it waits for its disk | It was ready within 15 s |

The first row fits the report. A new mirror writes its process id and its tokens before it listens, and if its output goes to the same disk, its reason for ending is lost too. That is a guess.

For `mirror-first-start-on-a-full-disk` to be closed on more than that, we repeated it on ext4, with the warm-up, and with ten amounts of room from 0 to 400 KiB.
Up to 32 KiB the mirror ended within 5 s, with status 1 and "No space left on device", at one of several steps before it listens. From 48 KiB on it listened. In all ten, the same folder became ready once there was room. None hung.
