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

There are two costs. The id of `latest` is on no alert, while the numbered version keeps the written id. And a stream's header is the written form, so fastavro still cannot read older alerts with a header's schema.

A new recipe must keep each named type defined where it is today, and give each new field a default. The Python test tries each pair.

## A stream's header

A header's schema is a writer's, and a subscriber also keeps it as a reader's. Commit 2bf999e0 left its form alone, and added `__fastavro_parsed` and `__named_schemas`, which fastavro trusts in a reader's schema and ignores in a file's. It was undone, since [an edited schema then wrote wrong values](bugs/edited-header-schema-breaks-fastavro.md).

These forms in plain Avro were then run in fastavro 1.12.1, on a model of the alert that has only its bands and one own column:

| the header | reads older alerts | is read with a header of 5.0 | alerts keep their bytes |
| --- | --- | --- | --- |
| as in 5.0 | no | yes | yes |
| the entries define a second `Band` | yes | no | yes |
| the same, with an alias of the first | yes | no | yes |
| the one `Band` has aliases | no | yes | yes |
| the entries are defined in `history` itself | no | no | yes |
| the entries are defined first, and a detection names `Band` | no | no | no |
| a further field defines it, with the alias `band` | no | yes | no |
| a union of the name and a second `Band` | yes | yes | no |
| `Band` is defined twice, or named as `{"type": "skytile.Band"}` | is not parsed | | |

fastavro finds a field by its name before any alias, so both roles reach the same `band`. Without a union, that is either a name or a definition, and the first table rules out each.

A second `Band` comes nearest. But the other direction is the promised one, and the Java client and tools of 5.0 stop at a header with another canonical form. Using it only for columns declared under 5.1 would spare the first of these. That needs a mark on each column in the log, receipts, backups and the feed, and mends no survey that has the fault. It was not built.
