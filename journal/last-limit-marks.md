# Last limits that do not grow with a field's visits

## The problem

[Gaps](deep-fields.md) left three costs that grow with the visits. Every alert of a steady star compared its whole history with them. After a start, such stars each read every visit in which they fell between chips.
And each start read all visits again to find their gaps, which was 42% of a node's samples a minute after it had started with 100,000 visits.

Figures are one thread's processor time against a real register of 196 chips, dithered by 5 arcmin, beside the earlier search. The machine had a load of 20 to 150. Both searches gave the same sums of limits' ids.

## A mark for each hot object

An alert's last limit settles every visit with a lower id and no later time. So an object's state is its previous alert's exposure, time and limit, and the next search stops where the settled visits begin.
A list keeps the highest id before each 16 visits, so a visit that arrives late is still found. A withdrawal only takes limits away, so it matters only if it touches the marked limit. Then, or if the best visit came before the mark
with a later time, the plain search answers.

It costs **57 to 96 ns** an alert at 6,000 and at 20,000 visits. The plain search of such a star, with all its caches warm, takes about 10 µs at 6,000, 24 at 20,000 and 60 at 100,000.
With only 100 stars in a batch, at 100,000 visits, a mark took 440 to 600 ns, setting up the batch included.

The first version let a long search from a mark leave a finding, "no limits in this range", though it had passed over the marked limit. The seeded test missed that, and reading the code found it.
`LimitMarkTest.aLongSearchFromAMarkHidesNoLimitFromALaterPlainOne` is that case.

## A pose for each visit

An object with no mark still needs one test for each visit that missed it. A visit's map is 28 KB, so some thousands of visits overflowed the cache, and maps were made again and again.

| option | outcome |
| --- | --- |
| Test all of a batch's stars against one visit at a time | Not built. A batch holds few long histories, so each visit would still be read for every star or two |
| Corners rounded to 16 bits | Not built. At 3 KB a visit it only moves the cliff |
| **One pattern of the camera, and a linear map for each visit** | 200 bytes a visit |

This was once rejected for resting on a rigid camera. It need not: each visit's distance from the pattern is measured, and a pose only rules out points that lie further than that from every chip. Anything else is decided by the visit's own chips.
A pose cannot rule out the place of a chip that only its own visit lacks.

| first alerts after a start, seconds | maps alone | with poses |
| --- | --- | --- |
| 3,000 stars, 6,000 visits, `memory-mib=1024` | 31 | 4.0 |
| the same at 4096, where most maps fit | 3.5 | 4.4 |
| 500 stars, 20,000 visits, at 4096 | 12.2 | 3.9 |

So the cliff is gone, and where maps did fit, nothing is gained. At first a visit got a map once its pose had twice been unsure. Making maps was then 40% of the time, and the first row was 5.8.

## Gaps on disk

The gaps of blocks of 1,024 visits and more are stored, in a file for each square, with the digest of their history. With 100,000 visits, getting ready takes **1.0 s for 22**, and the nine files have 3.5 MB.
The first start after loading an archive still takes the 22 s. A cluster that saw the visits arrive has paid for them bit by bit.

A search used to ask for a large block only after missing many visits, so as not to make it in vain. It now also takes one that is at hand, because after a start the small blocks are not.

## Lists that stay

A square's list takes 32 bytes a visit, and that field touches nine squares. From about 90,000 visits they would no longer fit their cache, and each batch would sort them again. The twelve newest lists now stay whatever they weigh.
That is about 300 bytes for each visit of the field in hand, beyond the budget. One list for a field, shared by its squares, would be a ninth of it. [A later change](bugs/deep-field-costs-grow-with-visits.md) shares equal lists, and keeps them within the budget.
