# Starting and stopping a node

Figures are from a 32-core virtual machine shared with other builds, at the loads given.

## The first exposures were many times slower

On a fresh three-node cluster, the first exposure of 400,000 CSV rows took 1.2 s to be acknowledged and 2.6 s more to
reach a subscriber. The sixth took 0.2 and 0.3 s. The difference is the JIT, and it would strike at the worst time: just
after a restart.

| option | what happened |
| --- | --- |
| call each hot function on sample data | Not built. The list would fall behind the code, and miss the glue between the functions |
| send real requests to the node itself | Not built. It would put made-up exposures in the survey, or need more ports |
| **rehearse**: run the node's own wiring as a private cluster of one, with a log in memory | Chosen. It was cheap to build only because the logic is already handed its world, for the simulation |
| the JDK's AOT cache | Helps, but is not the default; see below |

Three alternating runs at a load of about 25, in seconds to acknowledgment / from then to the last alert:

| | `cluster up` | first exposure | second | third |
| --- | --- | --- | --- | --- |
| no warm-up | 5.8 to 7.1 | 1.21-1.26 / 2.49-2.67 | 0.81-0.84 / 2.40-2.58 | 0.39-0.45 / 0.92-1.00 |
| rehearsal of 8 exposures of 25,000 | 7.9 to 8.5 | 0.44-0.52 / 0.70-0.75 | 0.19-0.25 / 0.30-0.35 | 0.16-0.18 / 0.25-0.29 |

The rehearsal runs beside the real start and holds back only `/readyz`, so a restarted voter votes as early as before. The
first exposure was still twice as slow as later ones; [that has its own entry](first-exposures.md). A node
spends about 30 core-seconds before it is ready, so a hundred nodes on one machine want `warm-up=false`.

## The AOT cache

One node, three alternating runs at a load of 50 to 80:

| | listening, s | ready, s | core-seconds until ready |
| --- | --- | --- | --- |
| without | 3.2, 2.7, 5.3 | 6.8, 6.2, 7.5 | 30, 33, 33 |
| with | 2.2, 3.1, 1.6 | 3.2, 4.4, 2.4 | 16, 16, 17 |

It halves the start, but does not replace the rehearsal: in JDK 25 it holds classes and profiles, not compiled code, and
with it alone the first exposure still took 1.3 and 2.7 s to come out. It takes a training run of 20 s and 72 MB, and
fits only one build on one JDK, so it can neither ship in the archive nor be made at each build without tripling that.
Since no alert waits for one restarting node, it is left to `java-options`.

Huge pages, a full heap from the start and the parallel collector were each tried twice, at a load of 60 to 80. The noise
was larger than any difference, so G1 stays, for its shorter pauses beside an election timeout. Under streaming load a full
heap, huge pages and larger regions did cut its pauses, and nodes now use them: see [streaming](streaming.md#the-collector).

## Stopping is crashing

A node closes nothing when it is asked to stop. A crash has to be safe, so a second, orderly way down would only be the
less tested one. The one exception is that a leader first hands over. In a rolling restart of three nodes under
20,000-detection exposures, which took 18 s, the worst wait for alerts was 0.48 s against a median of 0.06, and the worst
upload 1.4 s.

## Smaller choices

- **A data folder's label is a file's name.** A label with content could rot, and a node that cannot tell whose data it has
  could neither use it nor safely throw it away.
- **A node is running if its pid file is locked.** A pid alone may have been reused, and a dead process that nobody has
  reaped still counts as alive.
- **`skytile node` replaces itself with `execv`**, because the heap's size comes from the settings file, which only Java
  reads, and a supervisor must see the node's own pid.
- **Founding may follow a start.** It was first refused once the log's folder existed. A test that started the nodes
  before founding them showed that this easy mistake then had no remedy but deleting folders.
