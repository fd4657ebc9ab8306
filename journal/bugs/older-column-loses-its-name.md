# A column that 4.1 had declared as `prevFlux` lost its name

**Found by** an independent test of the upgrade from 4.1.

**How it showed.** The column was null in every row. `where=prevFlux > 0.5` passed no alert on 4.1, and 133 after the upgrade: it read the previous detection's flux.
A topic with that filter still read the column, and so did a stream whose filter named another column too.

**Cause.** The parser does let a declared column keep its name, and that was tested. But a node first reads a filter without the survey's columns, to spare a quorum read, and asked for them only if a name was unknown.
A column called `near` met the same shortcut, and its filter would have been refused.

**Fix.** A filter whose text has one of the names that release 5 took is read with the survey's columns from the start. That costs such a filter one quorum read, which any filter on a column or a catalogue pays already.

**Test.** `FilterFactoryTest`, for each of those names, in each type and spelling.
