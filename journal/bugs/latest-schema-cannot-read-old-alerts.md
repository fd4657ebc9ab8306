# latest-schema-cannot-read-old-alerts

**Found by** a Python consumer with `use.latest.version`, after a column was declared without `:history`. fastavro refused each older alert that had a history.

**Cause.** The history's own record only names `Band`, where older schemas define it, and fastavro matches no definition of a writer with a name of a reader.

**Fix.** The registry's `latest` is [a form for readers](../readers-schema.md), with its own id. No written schema changes.

**Tests.** `ReadersSchemaTest` in Java, and `test_fastavro_reads_every_alert_with_the_latest_schema_and_with_each_earlier_one`.
