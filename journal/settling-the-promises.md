# Promises that got weaker, and documents that disagreed

An independent reading of 4.0.0 listed 28 statements of 3.1.0 that had become weaker or had gone, and 26 places where two documents disagreed. The rule for each was that the code keeps the stronger statement, unless that is plainly a slip.

We expected lost behaviour. Mostly it was lost words: the manual had been cut to size, and the code and its tests still did what 3.1.0 said. So each sentence came back only after we had found its code or its test.

## The code was changed

| subject | where |
| --- | --- |
| Waiting for coverage, files written in place under `--trust-renames`, and the watcher's last three entries | [wholeness](wholeness.md) |
| A stream or a node that starves others | [catching up](catching-up.md), [a stuttering owner](bugs/owner-within-its-grace-slows-a-backlog.md) |
| `after=` in a mixed cluster and after a second loss; other bytes under a lost id | [sequences of losses](sequences-of-losses.md) |
| A 200 for a first upload | [its entry](bugs/only-upload-gets-200.md) |
| −2^63 as null | [its entry](bugs/least-long-is-null.md) |
| A majority of each tile's replicas, but none of the voters | [uneven zones](bugs/one-zone-gets-most-votes.md) |

## The words came back

The five admin routes. The mark `>>>` at a filter's mistake. That a node which is not ready gives no wrong answer. That clients name a proxy's refusal. The page's Back, title, retries and reload. That a planned stop repeats nothing on Kafka, and the warning on release 1's transactions.

The changelog of 4.0.0 gained the steps that it lacked: for stripes' `Progress`, a late end, twins' rises, the order of `light_curve`, `Describe` on the brokers, and keeping the bytes after a backup of 3.x.

## Slips

- The mirror's unit said that too little memory ends it. It waits, and goes on serving, which is better.
- A selective replay is about ten times as fast, and not over.
- An announced field is decided by the leader, whatever its size.
- A range of time ends by the newest *saved* exposure as well as the newest published. By the published one alone it could end before a saved exposure of the range.
- A row's scores are those of the last primary alert by id. Working them out again after a withdrawal would give a value that no alert ever had.
- A whole night's worst wait was 31 s within the backlog, and 26 s outside it. Both now stand together.
- `waitSeconds` ends at publication, and the benchmarks' waits at the subscriber. Each page says which it means.

## Left as they are

| statement | why the stronger one does not hold |
| --- | --- |
| Parts are of near equal size | They are, over the survey. An object never changes its part, so a survey that began with 4.0.0 cannot be dealt out anew |
| An owner holds durable state | The detections are durable, and the running state is a cache of them |
| Costly filters have half of the cores | Their threads have a low priority, and [strangers cannot take publishing past the minute](bugs/strangers-slow-publishing.md) |
| Other columns are ignored | Two aliases of one field are ambiguous, and a refusal loses nothing |
| A value is kept bit for bit | All NaNs are one value, as they are in an exposure's content. Telling them apart would change the hashes of saved exposures |
| Renames and markers count by default; more inputs are accepted | Each of those saved exposures short, or read them wrongly |
| Sizes and speeds of 3.1.0 | They are measurements, and today's stand in the manual |
