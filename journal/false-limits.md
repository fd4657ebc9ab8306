# False limits

## The problem

An upper limit says that a chip looked and saw nothing, and coverage cannot be changed once it is saved. Version 2 gave false limits in four ways: a chip's file
was absent; a skipped row stated no chip, and so counted as chip 0's; corners in another order made a valid chip 30° away; and `--unit flux=uJy` overrode the depth's own unit.

## What was decided

| question | options | choice |
| --- | --- | --- |
| A chip without its table | Refuse the exposure, or drop the chip's coverage | Drop it. A dead chip is common, and its exposure's alerts must go out |
| Coverage in the wrong place | Test each chip against its own rows, or all chips against all rows | All against all, by majority. Rows need not state a chip, and some lie just past an edge |
| The cost of that test | Test every row, or a sample | 256 spread rows, and all rows only if over a quarter of those miss. A refusal is therefore exact |
| Sending again what version 2 saved | Keep two hashes in the register, or work out both readings of the input | Work out both. The old reading is used only if the register has just that hash, so nothing stored changes |

`ingest` drops chips before it uploads, so the node could no longer test the outlines "before any is dropped". It tests them itself and sends `partialCoverage=true`, as `resend` does.

## What went wrong on the way

- The first rule took any exposure in several files for chip files. An export is divided by place, and its empty exposures are lone tables without rows, so the round trip
  through `load files` lost coverage, which its test caught. Tables now count as chips' only if their chips do not overlap, or a name or keyword gives the chip.
- Units in column names cannot be found in the name without its separators: `flux_u_Jy` would become microjanskys. They are matched as whole words.

## The watcher

It knew of coverage only from the entry before, so its first entry went without. It now asks the cluster, and where that says nothing it waits one cadence from the file's
arrival. Counting from its own start instead would let a watcher that keeps restarting wait for ever.

Each poll also listed, sorted and examined every file. Reading only the names is quicker, but still grows with the folder, so it is kept for network file systems, where
the kernel reports nothing of other machines. With 240,000 sent files on ext4, on three cores of a shared machine:

| | before | with `FolderIndex` |
| --- | --- | --- |
| from a marker to the saved exposure, five times | 3.5 to 5.1 s | 0.07 s |
| processor time in 10 idle seconds | 9.3 s | 0.2 s |
| the first entry after a start | 12.5 s | 9.4 s |
