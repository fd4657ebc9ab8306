# rewound-stream-takes-news

**Found by** reading how [dropped blocks](../unsent-blocks-are-a-cache.md) are built again, before any release had it.

**Cause.** A rewind was taken to repeat the stream, but it repeats only the alerts.

- A filtered stream hears of only some of the exposures that gave it nothing, and which ones depends on timing. The second pass could name one that the first had left out.
  That ended the unfinished block early, so a stripe fell out of step with its fellows, and it sent a mark whose digest went backwards.
- A range of time that had ended could gain a late exposure before the second pass. Its alerts and marks then followed the last mark.

**Fix.** `BlockWriter` takes nothing but the dropped blocks' alerts until it is back where it was, and nothing at all once it has ended.

**Test.** `RewoundStreamsTest`. Without the fix, five of twelve seeds show a digest that goes backwards.
