# The visits to any place

Upper limits could be had only for an object. Somebody with a position from another survey wants to know whether we looked there, though we never detected anything.

An object's limits come from one scan of all visits to its square of the sky, which has no pages. Paging that would repeat the whole scan for each page. The sky index already files exposures by cell, with rising ids.
So a step bisects the nearby cells at the page's first id, takes the next exposures whose ball and time fit, and gives just those to the same scan. Missing and withdrawn chips therefore need no code of their own.

The first plan was to read the serving node's own register. But a node without shards or a vote has none, and a damaged page should send the question elsewhere. So a replica of the place's shard is asked.

One node with 500,000 exposures of four chips, a fifth of them on one field, on cores that other work kept busy:

| question | visits | median, ms |
| --- | --- | --- |
| a place never looked at | 0 | 6 |
| a place in the wide survey | 139 | 57 |
| the deep field's first page | 1,000 | 21 |
| its last night, by `fromMjd` | 401 | 13 |
| all of it, through Python | 100,143 | 980 |
| a page in a gap between its chips, after 32,768 exposures | about 50 | 240 |

The cost follows the visits, and not the survey's length. A visit costs 0.4 ms where each opens another page of the register, and 10 µs where they lie together.
These runs had steps of 1,024 exposures, which at 0.4 ms each would outlast the 250 ms after which a second replica is asked. So a step is now 256, and a page ends after 64 steps, even if it is short.

The index alone was also timed with seven million exposures of 196 chips, whose chips were in memory. A step took 0.1 ms where nothing was, and 0.9 to 1.7 ms for 256 visits.
Finding the last night of a field with a million visits took 4 ms, since times need not follow ids. That was under the lock that alerts take too, so the search now runs outside it.
