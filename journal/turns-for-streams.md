# Streams take turns for what no cache can drop

The caches were bounded, but what a stream held while it worked was not: its exposure's listing, and its blocks on the connection. The first [ended nodes](bugs/returning-readers-stop-node.md), and the second [cut the wrong readers](bugs/stalled-readers-get-a-fast-one-cut.md).
In both, a stream now waits before it takes the memory.

## Listings

| option | verdict |
| --- | --- |
| Hold no listing across a wait, and ask the cache each time | Bounded, but a crowd would list 400,000 alerts for every few chunks that it sent |
| Charge each stream, and evict or refuse | Readers that return after an outage are the load that we exist for |
| List an exposure in pages | The best in the long run, but it changes the messages between nodes |
| Turns within a budget | Chosen. All who want one listing share a turn, so a crowd falls into groups that share their chunks too |

- A turn lasts until its span's last pick is sent. Were it given back once the picks were made, a thousand streams of small exposures would hold eight chunks of keys each.
- While others wait, a turn gives no more chunks after 5 s, and ends when those have gone. Ending it at once could throw away a slow fetch every time.
- A stream whose reader keeps it waiting gives its turns back at the next tick. It may keep its picks within a second, smaller budget, so that a slow steady reader does not need a listing for each block. Past that it drops them, and starts again from the first unsent alert, by its key, since chunks may be cut elsewhere next time.
- Live streams at the newest exposure go first. One that waits for long stops being live, and moves to the other lane's line, so none starves.
- Kafka's streams take no turn. They are few, and a blocked producer runs no step in which it could give one back.

## Queued blocks

Eviction [later became the last resort](bugs/readers-starve-beside-stalled-ones.md), for a node whose temporary folder is full.

Letting a stream replace a block that its socket had just taken would spare readers that have begun. But then slow readers that never quite stall could keep all of the memory for ever. So streams get in line, and the client that has queued the least goes first.

The first version gave a turn for one block. Beside 1,000 Arrow streams that never read, at 512 MiB, a live reader from another address then took 103 s for an exposure. It was first in line each time, but the memory that its last block freed had gone to the flood before it asked again, so it got one block for each round of evictions.
A turn now lasts 5 s, or until it lies unused for one, and counts as a full block meanwhile.

A stream asks only when its alerts are in hand, or replays would hold turns while they wait for their fetches. A part of a long alert asks before it is read, since it has no other bound.

Release 4 replaced the turns for blocks, and the overflow, with [dropping blocks](unsent-blocks-are-a-cache.md).
