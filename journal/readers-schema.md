# A schema for readers

[The newest schema could not read older alerts](bugs/latest-schema-cannot-read-old-alerts.md) in fastavro 1.12.1. Its `match_schemas` shows the whole rule:

| the writer has | the reader has a definition | the reader has a name |
| --- | --- | --- |
| a definition | reads | **fails** |
| a name | reads | reads |

What matters is `band` in a history's entry. It is a definition in the plain schemas, and a name once a column lacks `:history`. Both kinds have been issued, and readers hold both.

So a schema that reads the first kind must define `Band` there, and a schema that the second kind can read must only name it. The first guess was that a new recipe could mend this. It cannot: no one schema does both.

| option | verdict |
| --- | --- |
| define `Band` twice in the widened schemas | Their ids change, and so does each Kafka frame of an issued alert |
| the same, only from the next recipe on | fastavro readers that hold a widened schema of release 4 stop, and that direction is promised. It also mends no survey until the recipe is in force |
| serve another text under the same id | An id would name two schemas |
| aliases, or a union of the two records | fastavro takes a field's name before an alias, and a union changes the bytes |
| `latest` is a form of its own, which nothing is written under | **Chosen.** It reads every written schema, earlier or later, and every reader that worked still works |

These were weighed against fastavro's source, and only the last was built. It encodes exactly as its version does, so a program that decodes new alerts with `latest` alone is unharmed.

The cost is that the id of `latest` is on no alert, while the numbered version keeps the written id.

## A stream's header

A header's schema is a writer's, and a subscriber also keeps it as a reader's, so by the table it seemed that none could serve. But fastavro treats the two differently. It parses a file's schema afresh, while it trusts a reader's that is marked `__fastavro_parsed`, and takes the named types from its `__named_schemas`.
The header now has both properties, and the history's record in the second defines `Band`.

| option | verdict |
| --- | --- |
| the readers' form in the header | It has another canonical form, so the tools of 5.0 stop, and so do readers that hold a header of 5.0 |
| the same, only for columns declared under 5.1 | It needs a mark on each column in the log, receipts, backups and the feed, and mends no survey that has the fault |
| a further branch in the union | A reader takes the first branch of that name, which must be the written one |
| the two properties | **Chosen.** The canonical form, the ids and the alerts stay |

They are fastavro's own way to store a schema, and no part of Avro. If it drops them, the old fault is back, and the Python test shows that.

A new recipe must keep each named type defined where it is today, and give each new field a default. The Python test tries each pair.
