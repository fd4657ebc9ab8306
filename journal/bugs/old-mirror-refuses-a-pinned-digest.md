# A mirror of 5.0.0 ends a subscriber that comes from an upgraded node

`old-mirror-refuses-a-pinned-digest`. **Found by** an independent test of [the fix for replaced catalogues](stream-resumes-on-a-replaced-catalog.md), which brought it in. A stream whose filter reads a catalogue moves from a node to a mirror that was not upgraded. The mirror refuses its longer digest with a 400, and the client ends. No alert is lost.

**Fixed in our clients,** which take that refusal of a well-formed digest for a node that cannot serve, and try the others. They keep the pin, since that mirror may have the replaced table.

**Open** for clients of 5.0.0. The changelog's steps upgrade mirrors first, as they did for 5.0.0, and name this. The bug that the pin mends gave wrong alerts in silence, so the pin stays.

| option | why not |
| --- | --- |
| Hide the pin where 5.0.0 does not look, as in the case of the digest's letters | It holds about 12 bits, and sometimes none |
| Send it as another parameter | Clients of 5.0.0 would not hand it back, and so would not be told of a replacement |
| Put it into the stream's timeline, which 5.0.0 ignores beside a digest | Clients compare timelines to notice forks, and a reader that sends only the digest is not told |
| Pin only a name that has had another table | That must be known for ever and across forks, and an unpinned position from another filter would be refused |
| Give no pin while a mirror of 5.0.0 pulls the feed | Any stranger's mirror would bring the wrong alerts back, and a relay hides one |

The last three are a second reader's, on paper. An old client hands back only its place, digest and timeline, and an old mirror takes only the history's own digest.

**Tests.** `ClientTest.aStreamPassesAMirrorThatIsTooOldForItsDigestButNotAWrongDigest` and its like in `test_node_order.py`. `CatalogPinTest.aMirrorOfReleaseFiveTakesAPinnedDigest` is expected to fail.
