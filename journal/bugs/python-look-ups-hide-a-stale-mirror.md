# Python gave a stale mirror's answer as the whole answer

**Found by** an independent test of the Python package, with a mirror that had lost its upstream and a sound node in one list.

**How it showed.** The stream moved to the node and gave an alert. `light_curve` of its object stayed on the mirror, and lacked that alert, with no warning.

**Cause.** The package dropped `Skytile-As-Of`, and left a source only when it failed.

**Fix.** A mirror that is not ready marks its answers `Skytile-Stale`. An answer with that mark, or from before an alert that the client's streams have given, sends the client to its other URLs. With no better answer it warns.
A ready mirror first gets 3 s, since it streams an exposure before all its shards hold it.
Raising would have broken programs that read a mirror without an upstream on purpose. Asking `/readyz` instead would cost each look-up a round trip, and a node that is warming up fails it though its answers are whole.
The Java client hands out a look-up's headers with its body, and `listen` makes none.

**Cost.** One more header. While only stale sources answer, one look-up a minute waits for each URL that is out of reach.

**Tests.** `test_stale_mirrors.py`, and `MirrorAloneEndToEndTest.itAnswersLookUpsAsOfThatExposure`.
