# A mirror that was out of touch gave old notices as current

`notices-stay-with-a-lost-mirror`. **Found by** an independent test of the clients.

**How it showed.** 65 s after a withdrawal, the Python clients that had begun at a cut-off mirror still lacked its notice, with no warning.

**Cause.** The routes of notices and topics were left out of those that a mirror dates. And the client looked for `Skytile-Stale` only in look-ups, so it also stayed with a stale mirror's columns, catalogues and topics.

**Fix.** Every public route of a mirror passes through `MirrorRoutes`. Notices are judged at the end of their wait. The client treats all four as look-ups: it asks its other URLs, and otherwise warns.

**Cost.** A mirror that is still reading its files after a start answers these with 503, as it does look-ups.

**Tests.** `MirrorAloneEndToEndTest.whateverItHasHeardIsMarkedAsStale`, and `test_what_a_stale_mirror_has_heard_is_asked_of_a_node_or_comes_with_a_warning`.
