# A column named `z` could not be used in `kafka-topics`

**Found by** a reading of `Topic`.

**Cause.** To refuse `band = "r"` at the start, no quoted letter of a band counted as a column.

**Fix.** Only one that is compared with `band` is left out. It costs nothing.

**Tests.** `TopicTest`, and `UndeclaredColumnEndToEndTest`.
