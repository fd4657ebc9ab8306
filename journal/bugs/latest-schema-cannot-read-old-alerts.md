# latest-schema-cannot-read-old-alerts

**Found by** a Python consumer with `use.latest.version`, after a column was declared without `:history`. fastavro refused each older alert that had a history.

**Cause.** The history's own record only names `Band`, where older schemas define it, and fastavro matches no definition of a writer with a name of a reader.

**Fix.** The registry's `latest` is [a form for readers](../readers-schema.md), with its own id. No written schema changes.

**Still open** for the schema in a stream's header, as a later test of Avro files on disk showed. The header would have to define `Band` again, which changes its canonical form.
The Java client and the tools of 5.0 know a stream by the hash of that form, and would stop with "the alerts have a later schema". A fastavro reader that holds a header of 5.0 would fail on new alerts, and that direction is promised.
Aliases and properties leave the hash alone, but fastavro's `match_schemas` looks at neither when the reader has only a name. A test that is expected to fail shows it: `test_fastavro_reads_every_alert_with_the_schema_of_the_newest_stream`.

**Tried since.** fastavro's private marks in the header mended it, but [gave wrong values](edited-header-schema-breaks-fastavro.md), and were taken out. [Nine forms in plain Avro](../readers-schema.md#a-streams-header) were then run, and each fails one of the three things that must hold.

**Tests.** `ReadersSchemaTest` in Java, and `test_fastavro_reads_every_alert_with_the_latest_schema_and_with_each_earlier_one`.
