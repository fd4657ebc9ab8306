# An edited header's schema breaks fastavro

`edited-header-schema-breaks-fastavro`. **Found by** an independent test of [a fix for older alerts](latest-schema-cannot-read-old-alerts.md), which caused it. No release had it.

A subscriber took a header's schema, edited it, and wrote alerts with it in fastavro. With the entries' fields in another order, `ra` read back as `dec`, with no error. Other edits were ignored, or gave a file that could not be read.

**Cause.** Commit 2bf999e0 marked the header as a schema that fastavro had already parsed. fastavro then encoded by the stale copy in `__named_schemas`, and wrote the edited schema into the file.

**Fix.** That commit is undone, so headers have the bytes of 5.0.0 again.

**Cost.** The older bug is open again, since [no plain form mends it](../readers-schema.md#a-streams-header). It is a loud refusal, and the registry's `latest` avoids it.

**Test.** `test_fastavro_writes_what_the_edited_schema_of_a_header_says`, in Python.
