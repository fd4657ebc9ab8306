# The documents of 4.0.0 claimed more than was seen

**Found by** an independent reading of the manual against the journal. The figures had been copied from the last run of each case, and the failed ones stayed in the journal.

| name | what was claimed | what was done |
| --- | --- | --- |
| `readme-understates` | A wrong status was listed under "cost time, and no data". The night that collapsed was left out. The link to "every fault run" lacked the last ones | The known issues are sorted by their harm. The README and the page on performance give both nights, and the promises link both records |
| `stalled-subscriber-is-noticed` | Nobody notices a stalled subscriber, and a slow node delays nothing | The code now keeps both: [streams that are behind](streams-behind-wait-for-all-further-back.md), and [an owner that stutters](owner-within-its-grace-slows-a-backlog.md) |
| `headline-load-unverified` | A wait until subscribers hold their alerts, from readers that only counted | The README says so beside the figure |
| `query-refused-after-busy-night` | A query is "slower" after a busy night | It can be a 503 after 50 s, and the README says so. What it has done is kept, so a repeat gets further |
| `memory-over-its-setting` | A node of 512 MiB stays within 640 | It did: the worst seen was 631, with a profiler inside. Nothing changed |
