# Who gives way when a node is full

## The problem

Every limit refused the newcomer. So 1,024 unread streams from one address kept out a subscriber whose node had died, 64 unread replays
did the same, and so did a few large watchlists. Under a limit of 1,024 descriptors, subscribers took those that storage needed. Three
classes and four semaphores each did their own counting.

## Options

- **A quota for each address** needs a setting, and any value either stops 300 subscribers behind one proxy or lets four careless
  hosts fill a node. Not built.
- **Cutting readers that stall** breaks the promise that a reader may pause for any time, also on an empty node. And an unread stream
  with a quiet filter never looks stalled, since the kernel holds its few bytes. Not built.
- **Evicting only when full**, from whoever holds the most, was chosen. [The manual](../docs/reference/http.md#who-gives-way) has the rule.

## What shaped the rule

- "The heaviest client gives way" alone would cut the 300 behind a proxy, if 724 stalled streams each had an address of their own. So
  stalled claims go first, whoever holds them.
- That alone would let a flood of quiet streams cut others who pause for 3 s. So a client with over half of a limit displaces only its own.
- The first rule evicted from any client that held more than the newcomer's would. A seeded test, in which the evicted come straight
  back, found a mix of sizes in its 136th trial that never settled. With today's margin, 5,000 trials settled. That is evidence and no proof.
- `X-Forwarded-For` can be forged, so it only divides an address's own share. That spares a list of trusted proxies.
- The bound on connections follows the descriptors that are free, counted each second, because a node's own use grows with its runs and
  cores. One idle node on 32 cores held 192.

Equal streams from one address, of which none is stalled, cannot be told apart. There the newcomer is still refused.

## A fault found on the way

A stream counted as having reached the last exposure of a span as it began that span. Small exposures share spans, so a replay of 125 small
ones counted as caught up before it had sent anything, and left the limit on replays. It now counts from the span's first.

## Readers that never read, on a small node

At `memory-mib=1024`, 900 live readers that never read queue one block each, and that is the whole budget of 224 MiB. It is full within the first exposure, before any of them counts as stalled.
So a reader that keeps up was cut in 2 runs of 2, and had that exposure after 2 to 4 s by resuming. Later exposures took their usual time.

We let a reader count as stalled there after 0.1 s, and the fast one was cut in 4 runs of 4. With half of the longest wait as the bound, it was 3 of 5. Most blocks are still being built or rendered when the memory fills, so nobody has waited yet.
Neither was kept. The cause is that the limit of 1,024 streams does not shrink with the memory.
