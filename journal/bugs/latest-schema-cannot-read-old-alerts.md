# latest-schema-cannot-read-old-alerts

**Found by** a Python consumer with `use.latest.version`, after a column was declared without `:history`, and again by a test of Avro files on disk. fastavro refused each older alert that had a history.

**Cause.** The history's own record only names `Band`, where older schemas define it, and fastavro matches no definition of a writer with a name of a reader.

**Fix.** The registry's `latest` is [a form for readers](../readers-schema.md), with its own id. A header keeps the written form, and gains [two properties](../readers-schema.md#a-streams-header) that fastavro heeds only in a reader's schema (`HeaderSchema`). No alert changes.

**Cost.** In a survey with such a column, a header is about 1 kB longer, and differs from that of 5.0.0. So `listen --out` of 5.0.0 begins a new file when it moves between nodes of the two releases. Today's does not.

**Tests.** `ReadersSchemaTest`, and in Python `test_fastavro_reads_every_alert_with_the_header_of_any_stream` and `test_fastavro_reads_every_alert_with_the_latest_schema_and_with_each_earlier_one`.
