# Modules

## The problem

34 packages stood side by side, with the benchmark and the command line among the server's. A node's class path held a Kafka
broker and Scala, and a program that wanted the client got all of it.

## The choices

- **Folders named for the steps.** `save`, `decide`, `store`, `publish` and `serve` are the way of an exposure. A reader who had
  seen only the tree and the architecture page named the right class for 15 of 17 steps, and the right package for the other two.
- **A test lives in the lowest module that has all that it uses.** So whatever starts a cluster or uses the verifier is in `tools`,
  whichever package it tests. The cost is that the modules' tests run one after another.
- **A node's class path comes from a list that the server's build writes.** A manifest's `Class-Path` would have been less code, but
  tests run from class folders, and would then never have met the class path that a real node has.
- **The version is a resource.** It first came from the jar's manifest. A package that is split over two class folders has no
  manifest, so a test and its nodes disagreed.

## What it cost

32173e9 in turn with 70b5aaf, which has the modules, the tagged format and the fixes before any change for speed. An idle 32-core
machine, `bench --seed 201`, each run's median wait:

| case | 32173e9 | 70b5aaf |
| --- | --- | --- |
| ordinary | 0.107, 0.099, 0.110 s | 0.105, 0.103, 0.101 s |
| crowded | 0.64, 0.62, 0.57 s | 0.56, 0.53, 0.67 s |

## Two more

`bench`, `verify` and `survey` are 6,850 lines that no survey runs, and they sat beside the watcher and the backups. They are now the module
`lab`. They start clusters and send exposures, and the command line starts them, so they could go neither above `tools` nor below it. The
code that an observatory runs beside the nodes therefore became `observatory`, and `tools` kept the commands and the tests of whole clusters.
No line of Java changed. One new module would have needed interfaces for a local cluster and an upload, only to turn a dependency around.
