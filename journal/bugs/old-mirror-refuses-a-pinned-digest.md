# A mirror of 5.0.0 ends a subscriber that comes from an upgraded node

**Found by** an independent test of [the fix for replaced catalogues](stream-resumes-on-a-replaced-catalog.md), which brought it in. A stream whose filter reads a catalogue moves from a node to a mirror that was not upgraded. The mirror refuses its longer digest with a 400, and the client ends. No alert is lost.

**Not fixed.** The changelog's steps upgrade mirrors first, as they did for 5.0.0, and name this. The bug that the pin mends gave wrong alerts in silence, so the pin stays.

| option | why not |
| --- | --- |
| Hide the pin where 5.0.0 does not look, as in the case of the digest's letters | It holds about 12 bits, and sometimes none |
| Send it as another parameter | Clients of 5.0.0 would not hand it back, and so would not be told of a replacement |
| Have clients drop the pin after a 400 | It helps only new clients, and is code that only old mirrors need |

Nobody else has tried to find a fix yet.
