# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice. An entry has
the names and the figures of its own time. [The manual](../docs/README.md) describes the product as it is.
"The contract" is the public interface that the survey asked for, which the manual's reference restates.

- [Today's design](#todays-design) has the decisions that still stand. Where a later one has replaced a part, the entry's line says so.
- [History](#history) has the designs that were replaced, and the measurements and checks of earlier code. They stay for their reasons and numbers.
- [The bugs](bugs/README.md), open and closed, have a list of their own.

## Today's design

### The whole design

| entry | what it decided |
| --- | --- |
| [The main job](main-job.md) | The wait is timed from acknowledgment until the slowest subscriber holds 99% of the alerts |
| [Where the time goes](where-the-time-goes.md) | The main job at full size, beside its limit, before and after each large change |
| [Keeping pace](keeping-pace.md) | What held the main job back while cores were idle, compressing a history once, and what gained nothing |
| [Architecture](architecture.md) | One log orders everything, one resolver decides objects, and alerts are rebuilt on demand and never stored. **Partly overtaken** by [exposure files](exposure-files.md), which took the rows out of the log. [The nodes now match in turn](one-matcher-for-a-batch.md), in place of the one resolver |
| [Tiling](tiling.md) | Tiles and object ids are nested HEALPix cells |
| [The size of a tile](tile-size.md) | Tiles are of order 10 by default, since no other order was measurably faster |
| [The tagged format](tagged-format.md) | Messages and log entries are CBOR, with arrays of numbers as raw bytes after it |
| [The oldest release that is served](oldest-release-served.md) | Below the level of 4.1 a node serves nothing, and the map rises once most voters can go on alone |
| [A smaller house](smaller-house.md) | Little code is dead or repeated, so the bound on lines is missed; what went, and why each large candidate stayed |
| [The manual, by reader](manual-by-reader.md) | Each job has a short guide with one safe way to do it, and the rules are in the reference and the internals |

### Growing to 100,000 alerts a second

These are the newest, and overtake what other entries say of the resolver, of chunks and of pushing filters down.

| entry | what it decided |
| --- | --- |
| [The new design at full size](growth-at-full-size.md) | What each stage gave on a quiet machine, and the targets that are still missed |
| [Owners keep a running state](owners-state.md) | A state that may say "I cannot tell" keeps every recipe's bytes; why there are no checkpoints on disk |
| [Heads and histories](heads-and-histories.md) | Heads come from the owner, and histories from the nearest replica; where one walk beats that join |
| [The layout of histories](history-layout.md) | Bit columns beat byte rows, and short pieces share blocks |
| [Hot histories](hot-histories.md) | A stare's histories are kept as Avro, and filters spare the search for new objects. **Overtaken** by [one spool](one-spool.md) |
| [Delivery at any lateness](delivery-at-any-lateness.md) | Owners log every head once, and servers spool the histories that late readers want. It is the design of the three entries that replaced the convoys |
| [The rear](the-rear.md) | Blocks are built only so far ahead of the hindmost prompt stream, and lateness is judged against it. Where a crowded exposure's and a backlog's time goes |
| [A row, beside release 4](a-row-beside-release-4.md) | Why a row had become dearer before the stream server: kept walks, hedged heads, one lock and the collector's regions |
| [A reader is a position](a-reader-is-a-position.md) | Hits are stored, and no stream waits for another. A fair queue for live streams collapsed, and oldest first is what keeps a crowd cheap |
| [One spool for every history](one-spool.md) | The hot histories and the files become one, which sends from where it lies; why turns stay; the account of the headline load |
| [Blocks for late readers](blocks-for-late-readers.md) | Whole alerts are kept by sheet and row, and written while readers are behind. Why scattered readers still collapsed, and what the collector cost |
| [Pages from end to end](pages-from-end-to-end.md) | Heads stay packed from the owner to the filter, past nights are scanned by column, and one walk serves heads and short histories |
| [A row from upload to reader](a-row-from-upload-to-reader.md) | Each stage's share of a delivered row's cost, walks of several pages, and what a lone crowded exposure waits for |
| [What an entry costs](cost-of-an-entry.md) | Only two passes touch its bytes; hot histories move from the store to the stream server |
| [Marks for last limits](last-limit-marks.md) | A last limit follows from the previous alert's, and a deep field's gaps are stored |
| [The index of filters](filter-index.md) | Thousands of filters share terms, sorted thresholds and one search by place |
| [Convoys](convoys.md) | One sifting for all filters, one fair queue for bytes, and the trap of losing the heads. **Overtaken** by [positions](a-reader-is-a-position.md) |
| [Parts by place](parts-by-place.md) | Evenness in small fields is given up, so that twelve parts do not read each leaf twelve times |
| [What a stream has not sent is a cache](unsent-blocks-are-a-cache.md) | One rule replaces turns, the overflow and the shelf; the limits on the way to 10,000 streams |
| [Small writes take turns](small-writes-take-turns.md) | Why 5,000 readers on one machine drowned, and how a node spaces its writes to them |
| [The first seconds of a stare](cold-stare.md) | The JVM dropped the rehearsal's code, and the rehearsal had no long history |
| [A stare with full caches, and past capacity](stare-under-pressure.md) | Hot histories leave the heap; two kinds of overload |
| [What a row costs](cost-of-a-row.md) | Each stage's time, bytes and floor; what gained, what did not, and why 3 million a second is missed |
| [What grows with the number of nodes](what-grows-with-nodes.md) | The compiler, calls and voters; the AOT cache and other failures; the limits at 100 and 1,000 nodes |
| [Losing the leader's site](losing-the-leaders-site.md) | The timeline, its floor, five causes, and ballast for far connections |
| [Sites and copies against their aims](sites-and-copies-against-their-aims.md) | Each aim, its floor, what was seen, and why some are missed |
| [From built alerts to sockets](cost-of-sending.md) | Sockets, marks, formats and TLS beside their floors; how a node's own lateness is measured |
| [Uneven subscribers](uneven-subscribers.md) | What each kind of stream costs, who waits past capacity, and what is left |
| [Making JSON and deflate cheaper](dear-formats.md) | What an entry costs in each, and why deflate has an encoder of our own |
| [One large exposure to one reader](one-large-exposure.md) | The outbox's lock made a cursor and its socket take turns; tunings that did nothing |
| [Kafka beside a bare producer](kafka-rate.md) | A checkpoint holds no sending up |
| [Pipelined decisions](pipelined-decisions.md) | A decision names its predecessor's digest, so several are under way |
| [Matching at the owners](matching-at-owners.md) | Owners settle what is closed, and a rotating coordinator the seam; what saturates next. **Overtaken** by the next |
| [One matcher for a batch](one-matcher-for-a-batch.md) | A trace of what a backlog waits for; the nodes take turns at whole batches, and pass on only what those add |
| [A backlog on twelve machines](a-backlog-on-twelve-machines.md) | Where the time goes on three and twelve machines; a batch goes ahead on a guess at its neighbour's additions |
| [Two billion objects](two-billion-objects.md) | A night on ten machines, with a loss and growth; a new node copies its register from registers |
| [From the upload to the append](upload-to-append.md) | The work for each row, why every voter still cuts its own slices, and the backlog's bound |
| [Three sites](three-sites.md) | The round trip says what a site is; each change's gain, and the cost of losing a site |
| [Catching up a site](catching-up-a-site.md) | A window of requests replaces one file at a time |
| [Copying runs as they are](copying-runs.md) | Offers, checks and pins serve refills, moves, mirrors, backups and restores |
| [Adding to a backup](incremental-backups.md) | Each range of exposures is a store of its own |
| [Promoting a mirror](promotion.md) | A log is founded in place, at the last exposure that all shards hold |

### Columns, withdrawal and queries

| entry | what it decided |
| --- | --- |
| [Declaring columns](declaring-columns.md) | A declaration is one entry, and a sender names the columns that it read under |
| [Columns on the way out](columns-in-alerts.md) | How a row names its columns, the empty field that fastavro needs, and what 3 and 100 columns cost |
| [Withdrawal](withdrawal.md) | How the list reaches owners and look-ups, and why alerts with withdrawn ids cost no more |
| [Rows from heads](rows-from-heads.md) | The table of objects follows exposures without reading their fields, and long sorted answers are fetched by shard |
| [The table of objects](table-of-objects.md) | Why its stretches lag, each as of its own exposure; figures against DuckDB |
| [TAP](tap.md) | The choice of parser, the translation into `where`, and jobs that only hold parameters |
| [TAP keeps its word](tap-keeps-its-word.md) | Aggregates with no second evaluator, errors in the user's words, and whose jobs are listed |
| [A schema for readers](readers-schema.md) | No one schema can serve fastavro in both directions, so `latest` is a form of its own |
| [The coverage of a place](coverage-of-a-place.md) | Paging the sky index by id |
| [Replicas screen the past](screening-the-past.md) | Long spans, one evaluator for supersets, and why every replica must list the same rows |
| [Catalogues on the server](catalogs.md) | Small files named by hash on every node, one search for all filters, and what took the added wait from double to an eighth |
| [Fast exports](fast-exports.md) | Columns in place of the row writer, and what each step gained |
| [HATS](hats-export.md) | Sorting through spilled runs, and what LSDB needs at the edges |

### Ingest

| entry | what it decided |
| --- | --- |
| [Reading tables](reading-tables.md) | Which reader each table format gets, and which malformed values are refused. **Partly overtaken** by [table declarations](table-declarations.md): STIL now reads only FITS |
| [Table declarations](table-declarations.md) | Every unit, frame or time scale that a table declares is converted or refused, never ignored |
| [Sending files](sending-files.md) | `ingest` checks every file before it sends any, and then keeps several uploads in flight, in order. Its test of a finished file is **overtaken** by [whole and next](whole-and-next.md) |
| [Whole and next](whole-and-next.md) | The watcher sends an entry only on evidence that it is complete and that none comes before it. Its signs of completeness are **overtaken** by [seals](seals.md) |
| [Seals](seals.md) | The writer lists its files' hashes, the bytes that are hashed are those that are parsed, and a chip that misses its deadline is left out for good. **Overtaken** by [manifests](manifests.md) |
| [Manifests](manifests.md) | The writer states which exposure its files are, that they are whole and what they follow, and all inference from names is deleted |
| [The camera and chips](chips.md) | Declarations ride in the outlook, and the leader gathers chips in memory while each request waits for the save |
| [False limits](false-limits.md) | A chip whose rows may be incomplete gives no limits, and the watcher asks the cluster whether to wait for coverage |
| [Short commands](short-commands.md) | `listen --json` renders on four threads, and `ingest` overlaps its start; neither gives up the optimizing compiler |
| [The HTTP server](http-server.md) | Netty moves the bytes, handlers block on threads, and public requests cannot use up what ingest needs |
| [Wholeness](wholeness.md) | One class judges whether an exposure has all its chips, by its rows, its seals and what the operator has stated. **Overtaken** by [manifests](manifests.md) |

### The log

| entry | what it decided |
| --- | --- |
| [The log on Ratis](log-on-ratis.md) | Apache Ratis runs Raft, over our own transport and replicator |
| [The voter guard](voter-guard.md) | A voter that may have lost data takes no part until the others have vouched for its log |
| [Deleting from the log](deleting-from-the-log.md) | A failed read is not damage, and a damaged log is set aside until it has been replaced |
| [Transport and encryption](transport-and-encryption.md) | Nodes talk TLS under the cluster's own authority, and small messages overtake large ones |
| [Exposure files](exposure-files.md) | Rows and decisions are files on a majority, and the log holds their names, so no slow voter sets the pace |
| [Small exposures are saved in groups](small-exposures-in-groups.md) | The leader gives those that come together one file and one entry; why not the log itself, and three faults on the way |
| [Homes for a backlog's files](homes-for-files.md) | All replicas of one shard keep a file in place of the voters, and every node cuts in turn; the model, and what the leader still does |
| [The register on disk](register-on-disk.md) | Ten years of exposures are pages on every node, and the ledger holds only the newest |
| [One judge of health](one-judge-of-health.md) | One table of peers and a few named times; the count of rules and lines, five stalls, and a thousand nodes |
| [Five voters, one slow](five-voters-one-slow.md) | A slow voter keeps no queue of files, and a shard's last replica catches up in memory |
| [A shorter election](shorter-election.md) | Three voters have a timer of our own; what a slow voter still costs, and why its two rests stay |
| [Health that is observed](observed-health.md) | A node tries its disk and times its alerts; a restore makes subscribers wait, and needs a new cluster id |
| [Headway](headway.md) | A leader under whom nothing is published hands over, with a patience that grows in a slow cluster |

### Association and scores

| entry | what it decided |
| --- | --- |
| [Matching by the odds](matching-by-odds.md) | Recipe 2 measures each chip's scatter and offset, and weighs each object against a new source. **Partly overtaken** by [matching in year ten](matching-by-age.md) |
| [Matching in year ten](matching-by-age.md) | Recipe 4 weighs an object by its count and age, against the one-offs that have piled up around it |
| [Checking the association rule](matching-check.md) | Other populations found five causes of error. Poor astrometry, and visits that are off, still miss their aims |
| [Three sums for the outburst score](outburst-refit.md) | The least of three sums of ramps finds 45% by half rise, where one sum found 35% |
| [Recipe 2](recipe-2.md) | Histories are read in order of time, new fields are unions with null, and a stream is cut where the recipe changes. New exposures get [recipe 3](recipe-3.md), which builds on it |
| [Recipe 3](recipe-3.md) | An exposure counts once in a summary, the builder takes withdrawals, and a schema's id is its hash |
| [Upper limits](upper-limits.md) | They are searched for in the register and never stored; the rest of the survey costs nothing, and they do not sharpen the trigger |
| [Deep fields](deep-fields.md) | A block of visits is passed by the sky that it left uncovered, kept as polygons. It replaces the gaps of [upper limits](upper-limits.md) |
| [Recipes against the truth](recipes-against-the-truth.md) | Each filter's purity and completeness, the hours in which a place is visible, and counting new objects |
| [Backlogs](backlog.md) | Waiting exposures are decided as one batch, on one answer from the tiles. For large exposures that is **overtaken** by [pipelined decisions](pipelined-decisions.md) |
| [Matching early](early-resolution.md) | The leader starts to match an exposure while the log commits it |
| [The ready field](ready-field.md) | The leader loads an announced field and never updates it; the rule waited for memory, and not for branches |
| [Checking the outburst score](outburst-check.md) | The score is judged on a separately written population, where recipe 1's misses its target |

### Storage

| entry | what it decided |
| --- | --- |
| [Store format 2](store-format-2.md) | Light curves are packed, at 30 bytes a detection and a fifth more CPU when warm, in runs that can be copied alone |
| [One kind of row](one-kind-of-row.md) | A survey's own columns travel as one opaque string for each row, and lie beside the blocks; the cost of 0, 3 and 100 |
| [One flush file](one-flush-file.md) | A flush writes one file of sections and one list of manifests for all of a node's shards, which is format 3 |
| [Merging by day](merging-by-day.md) | Reads skip the runs of other fields, so most merges wait for idle time |
| [From the store to an alert's bytes](read-path.md) | Alerts are built from the packed blocks, within 2.5 times the floor and faster than one socket takes them. [Owners' states](owners-state.md) now spare a hot object this walk |
| [Long histories](long-histories.md) | A long history is left out of its window, and read in pages as it is sent |
| [Cold fields](cold-fields.md) | A node reads what it has cached, and leaves the rest to each shard's first replica |
| [Cold fields of year ten](aged-fields.md) | Junk lies apart under a thin index, a streaming disk is not hedged, and merges are fewer and spread over the days |
| [Keeping the disks busy on a cold field](cold-pipeline.md) | Small pages, thinning at the replicas and evenly shared stand-ins bring a crowded field near the disks' limit. Stored running states lost |
| [Deleting from the store](deleting-from-the-store.md) | A shard is copied anew only after 30 s of failed reads, and its files stay until the copy is synced |
| [Proving a shard's history](proving-a-shards-history.md) | Each manifest holds a digest of its history, and only a replica that matches the log is read. Its checks of release 1 are **overtaken** by [the migration](release-1-migration.md) |
| [Release 1's migration](release-1-migration.md) | Its shards are proved by deciding their survey again, in place of counts, comparisons and sampled hashes |
| [A slow last replica](slow-last-replica.md) | Reads of tiles have their own threads, and fetch the index in large pieces |
| [Bulk loading](bulk-loading.md) | Each node of a bulk load decides every detection itself, and backups reuse the pages that repair a replica. Its backups are **overtaken** by [copying runs](copying-runs.md) |

### Streams, look-ups and clients

| entry | what it decided |
| --- | --- |
| [Stream positions](stream-positions.md) | A position carries a digest of the survey's history, and a mistyped time ends no later range |
| [Arrow streams](arrow-streams.md) | The node renders Arrow from its Avro blocks, with NaN as null |
| [Far links](far-links.md) | A far client reads one stream as stripes on several connections |
| [The write path](write-path.md) | Idle feeds are padded, slices are cut early, and a backlog is decided one batch ahead. The padding is **overtaken** by [the pulled feed](pulled-feed.md) |
| [Mirrors](mirrors.md) | A far site takes only the rows and decisions, and builds the alerts itself. Its pushed feed is **overtaken** by [the pulled one](pulled-feed.md) |
| [The pulled feed](pulled-feed.md) | A mirror pulls slices from three upstreams and hedges the late ones; relays are nginx and Varnish; 19 bytes a detection is missed |
| [A mirror without its cluster](mirror-as-a-service.md) | It answers as of what all its shards hold, and dates its readiness from its own questions |
| [One follower](one-follower.md) | Nodes and mirrors share all that comes after a decision, and differ in its source |
| [A mirror's intake and first copy](mirror-intake-and-first-copy.md) | A decision is decoded once, and copies run at full speed between exposures |
| [Who gives way](who-gives-way.md) | A full node evicts stalled requests first, and then those of the client that holds the most |
| [Three classes of work](classes-of-work.md) | Saving and deciding have their own pools, connections and event loops, and the processors first |
| [Evaluating filters](filter-evaluation.md) | Conditions run as passes over columns, watchlists as ball trees, and regions as sorted ranges |
| [One budget for memory](memory-budget.md) | Caches, limits and threads follow `memory-mib`, and connections leave descriptors for storage |
| [Chunks and cursors](chunks-and-cursors.md) | Each subscriber is a cursor over shared chunks, and nothing forecasts where the others will be. Its planning is **overtaken** by [convoys](convoys.md) |
| [Skipping other fields](skipping.md) | A filtered stream does not read an exposure whose footprint it cannot touch |
| [Slow replicas](slow-replicas.md) | A second replica is asked after a delay, and not at once. **Partly overtaken** by [one judge of health](one-judge-of-health.md) |
| [Look-ups](look-ups.md) | Every look-up begins with a quorum read, and has threads apart from exposures |
| [Many light curves](many-light-curves.md) | One quorum read, then pages that are read by shard and streamed |
| [The web page](web-page.md) | Charts are drawn with D3, and a node ranks outbursts once for all readers |
| [The Python client](python-client.md) | Its position is one line, overwritten after each alert and synced once a second |
| [Kafka without transactions](kafka-without-transactions.md) | Transactions went, since stock consumers lost alerts at their markers. An alert may repeat after a failure |
| [One writer for a partition](kafka-one-writer.md) | The lock is a compare-and-set on the positions' own order, and a take-over reads the partitions |
| [Catching up](catching-up.md) | Why cores stood idle beside streams that were behind, and the one rota that orders their work. **Partly overtaken** by [positions](a-reader-is-a-position.md) |
| [A mirror's outlook](mirror-outlook.md) | Waiting orders are kept twice, and taken only from the mirror's own history |
| [No batch after a gap](kafka-no-batch-after-a-gap.md) | A broker shows, on a batch's own connection, that it holds all before it |
| [What a topic is owed](kafka-what-a-topic-is-owed.md) | Each Kafka topic has its own filters' history, checks and halts |
| [The nodes answer Kafka's consumers](kafka-front.md) | On HTTP's port, with dense offsets from stored counts, and commits in the log. It **overtakes** the publisher and every other page on Kafka |

### Running a node

| entry | what it decided |
| --- | --- |
| [Starting and stopping](start-up.md) | A node warms up beside its start, and holds back only `/readyz` for that |
| [Nodes as pods](pods.md) | A new pod counts as a reboot, and the order to found lies on the disk |
| [The first exposures](first-exposures.md) | The warm-up covers the real code paths, and takes the heap and the cache in advance |
| [Replacing the authority](rolling-rekey.md) | Nodes trust two authorities through rolling restarts, and clients ask for a node's own certificate by name |
| [Durable waits](durable-waits.md) | Each exposure's wait is recorded in the log, so no restart or election miscounts it |

### Measuring and checking

| entry | what it decided |
| --- | --- |
| [A second reading of release 5's changed tests](second-reading-of-tests.md) | Six had become weaker, and one could no longer see the fault that it was written for |
| [Second readings before release 5.1](second-readings.md) | A narrowed test had hidden a node that never recovers. Also which loosened tests are still unsettled |
| [The benchmark](benchmark.md) | Timed subscribers only count and checksum, and a second read goes through the verifier |
| [A gauge for steady loads](paced-bench.md) | Thousands of subscribers are checked after the clock stops; the figures from before the owners kept any state |
| [Modules](modules.md) | The build has modules, of which `lab` holds what no survey runs, and the server's folders follow an exposure |
| [The suite's time](test-time.md) | Tests' processes skip the optimizing compiler, all modules share one queue, and two cores run the suite without its long runs |
| [Steady tests](steady-tests.md) | Each test has its own cores and ports, and waits through one helper. Simulations of one seed had hidden three faults |
| [The peer](peer.md) | The comparison is with tuned PostgreSQL, Q3C and Kafka: we meet the target in processor time, and miss it in wait |
| [The floor of plain sockets](socket-floor.md) | No `sendfile`: it cannot encrypt, and gains little for one subscriber |
| [A night over far links](far-night.md) | Checksums from a second cluster check it. Mirrors now spread over the nodes, and keep a congested feed. That feed is **overtaken** by [the pulled one](pulled-feed.md) |
| [A whole night on release 4](whole-night.md) | One machine plays cold fields, a backlog, a crowded run and a lost leader to 300 checked subscribers |
| [Whole nights with the rear](nights-with-the-rear.md) | Three nights of three recover from a shortage of cores, two of them within the aim |
| [Whole nights on release 5](nights-of-release-5.md) | Late streams collapsed on separate machines, for two causes that are fixed. One night of three still stays behind after a shortage of cores |
| [The verifier](verifier.md) | It shares no code with the server, compares histories as digests, and has its own version of the rule |
| [The simulation](simulation.md) | Whole clusters run on one thread from one seed, with a model in place of Raft |
| [Limits in combination](limits-in-combination.md) | How the stated limits are tried together, on nodes with the least memory |
| [Sequences of losses](sequences-of-losses.md) | How losses, orders and resends are simulated, and which planted bugs that caught |

### Causes that bugs shared

| entry | what it decided |
| --- | --- |
| [Telling two histories of the log apart](breaks-in-the-log.md) | Each `go-on`, and each start of a lone voter on its own word, is a break with an id. Raft's calls pass only between logs with the same breaks |
| [A node is judged by its work](judged-by-work.md) | One rule makes a node that fails at a duty give way |
| [A node that is behind](a-node-that-is-behind.md) | The leader holds each report against what was due, and fitness to lead is only advice |
| [Editions and receipts](editions-and-receipts.md) | The ledger fixes an exposure's recipe, riders and past as it is saved, a receipt names them, and losses are logged |
| [Stated units](stated-units.md) | Units are stated or default. Text is never interpreted, and only scanned for words that make a default unsafe |
| [A deadline that asks before it gives up](roll-call.md) | The leader calls a roll when the time is up, so every fault holds the deadline by doing nothing |
| [A resend depends on its receipt alone](resend-by-receipt.md) | A resend is tried under each camera and statement of units that it may have had, and its receipt picks one |
| [After a fork, a number proves nothing](numbers-after-a-fork.md) | Every place that compares by a number, and the one class that compares by content |
| [Kafka's offsets without a clock](kafka-offsets-without-a-clock.md) | Ranges are drawn, fit a double, and a fetch past the end is refused |
| [Kafka's commits at a fork](commits-at-a-fork.md) | The founding entry carries them, and a group that may have been forgotten starts at the beginning. Stand-in offsets gave wrong answers, and lost |
| [Leading Kafka's consumers away](kafka-leading-consumers-away.md) | Living nodes make a stock client look again, so that it need not wait out its timeout on a frozen one |
| [Claims and plain remarks](claims-and-plain-remarks.md) | The survey's statement settles only what a file leaves open, and a remark on a default must be plain |
| [What subscribers hold](subscribers-memory.md) | All that a connection, partition, stream or answer holds, and where it is counted |
| [Timelines](timelines.md) | Each restore, promotion and `go-on` draws a random id, in place of the record of losses |
| [Unclear input](unclear-input.md) | Input is used whole or refused, by one mechanism each for bodies, options, Python's arguments, remarks and further tables |
| [What a stranger's bytes can turn into](what-strangers-can-cost.md) | Every public route and parser, with its bound and its test |

## History

### Designs that were replaced

| entry | what it decided |
| --- | --- |
| [Backpressure from a slow voter](brake.md) | While the log carried the exposures, the leader paced a burst to its slowest voter and replica. **Overtaken** by [exposure files](exposure-files.md) |
| [Narrow links](narrow-links.md) | While the log carried the exposures, they were compressed for a voter on a narrow link, and its other traffic waited. **Overtaken** by [exposure files](exposure-files.md) |
| [The first association rule](association-rule.md) | Recipe 1 takes the nearest free anchor within 2 arcsec, with twins under 0.5 arcsec. **Overtaken** by [matching by the odds](matching-by-odds.md) |
| [The speed of association](association-speed.md) | Recipe 1 settles mutually nearest pairs, and never lists all the pairs of a pile-up. **Overtaken** by [matching by the odds](matching-by-odds.md) |
| [The outburst score](outburst-score.md) | `outburst` is a cheap formula whose weights were fitted to simulated light curves. **Overtaken** by [the three sums](outburst-refit.md) |
| [Scaling out](scaling-out.md) | The single log and resolver stay: an exposure takes as long on 100 machines as on 12. The single resolver is **overtaken** by [matching at the owners](matching-at-owners.md) |
| [The history store](history-store.md) | Each shard is immutable sorted runs, which beat tile blobs in RocksDB. Its layout is **overtaken** by [format 2](store-format-2.md). Its flushes and merges are **overtaken** by [one flush file](one-flush-file.md) and [merging by day](merging-by-day.md) |
| [Streaming](streaming.md) | Tile owners keep nothing for a stream, and subscribers share slices of one cache. **Partly overtaken** by [chunks and cursors](chunks-and-cursors.md) |
| [Where filters run](filters-where.md) | An earlier design, which sent short conditions to the tile owners and ran other filters on light alerts. **Overtaken** by [work follows delivery](work-follows-delivery.md) |
| [Work follows delivery](work-follows-delivery.md) | Every filter runs on cached scalar fields at the node, and only alerts that are delivered are built. **Partly overtaken** by [chunks and cursors](chunks-and-cursors.md) |
| [Many subscribers](fan-out.md) | Filters near each other share one pass; a node with few filters pushes them down to the tile owners; streams that share rendering are kept together. **Partly overtaken** by [chunks and cursors](chunks-and-cursors.md) |
| [Turns for streams](turns-for-streams.md) | Streams wait for memory that no cache can drop, and only stalled readers are cut. **Overtaken** by [dropping unsent blocks](unsent-blocks-are-a-cache.md) |
| [What a copied marker proves](copied-markers.md) | A marker that rsync brings counts only once rsync has been through its subfolder. **Overtaken** by [seals](seals.md) |
| [The Kafka publisher](kafka-publisher.md) | The first design, which wrote alerts and their position in transactions. Its delivery is **overtaken** by [Kafka without transactions](kafka-without-transactions.md) |
| [A position that describes the topic](kafka-ends.md) | Kafka's position holds each partition's end, so that a loss on the brokers shows. **Overtaken** by [one writer](kafka-one-writer.md) |
| [Filters in tow](filters-in-tow.md) | Making late filters follow the whole streams gained little, and was taken back |

### Figures of earlier code

| entry | what it found |
| --- | --- |
| [The figures of release 1.1](figures-of-release-1.1.md) | Every case as it was timed before the store, the rule and the streams changed: the baseline for timing them again |
| [The figures of release 5](figures-of-release-5.md) | Every run beside 4.1.0, and what the collector's settings do to a backlog |
| [The figures of release 4](figures-of-release-4.md) | Its manual's page, with copies, queries and other cases that have not been timed since |
| [The figures of release 3](figures-of-release-3.md) | Single exposures and far mirrors, before the owners kept any state |
| [The figures of release 2.0](figures-of-release-2.0.md) | The night, 100 machines, the peer and the other cases that have not been timed since |
| [What format 2 and recipe 2 cost](cost-of-format-2-and-recipe-2.md) | The crowded case takes 80% more CPU than before, and its profile is flat, so small changes do not win that back. **Overtaken** by [the read path](read-path.md) |
| [Release 3 against 2](release-3-against-2.md) | Each target beside its floor and both releases: the main job is 7% to 25% faster, and nearly every target is missed |
| [What the fixes cost in speed](cost-of-the-fixes.md) | Nothing that shows in 3.1, about 4% of the delivered rate in release 4, and 0.06 s of a crowded exposure in 4.1 |
| [The first whole night](first-whole-night.md) | What a night's volume showed that single exposures had hidden |

### Checks and reviews

| entry | what it found |
| --- | --- |
| [Fault tests](fault-tests.md) | Every run on real machines, with its waits and findings, and each review of a changed test |
| [Checking the promises of release 4](promises-of-release-4.md) | An independent record of 200 faults, the faults that were planted to try it, and what it does not judge |
| [Checking the promises of release 4.1](promises-of-release-4.1.md) | Independent records with sites, Kafka and a promotion. Nothing was lost or wrong, and Kafka missed the minute |
| [Checking the promises of release 5](promises-of-release-5.md) | Independent records against a reference written from the manual. In 690 faults nothing was lost or wrong, and Kafka's consumers missed the minute |
| [Features together](features-together.md) | Topics, catalogues, mirrors, forks and the upgrade from 4.1, tried where they meet. Two wrong answers, both mended |
| [Checking passing errors](passing-errors-check.md) | Three faults that injected disk errors found on real processes, and what held |
| [Checking exposure files](exposure-files-check.md) | No loss under 123 faults and an upgrade; five faults at the edges, all mended since |
| [Checking the upgrade](upgrade-check.md) | Old alerts kept their bytes and every client went on, through kills in the migration; four faults beside that path |
| [Checking the contract](contract-check.md) | What stock clients and a reader of the manual found from outside |
| [Reading against libraries](reading-against-libraries.md) | What holding the code against Ratis, Kafka and the sky's standards found. Its `lineage` file is **overtaken** by [a digest in each manifest](proving-a-shards-history.md) |
| [Design reviews](design-review.md) | What six readings of the code merged, renamed and deleted, and what they left |
| [Ways to wrong bytes](ways-to-wrong-bytes.md) | Five suspects in the caches of streams, of which one gave wrong alerts |
| [Settling the promises](settling-the-promises.md) | What release 4 had weakened or contradicted, and how each was settled |
| [Settling those of release 5.0](promises-of-release-5.0-settled.md) | Where its documents disagreed, and which guarantees of 4.1 went back in |
| [The audit of the tests](test-audit.md) | Which loosened tests still catch their bugs |
| [Tests for outdated scripts](tests-for-outdated-scripts.md) | The tests that guard twenty old bugs, and the scripts' copies for release 5 |
| [The bugs' scripts on release 5](shared-bugs-on-release-5.md) | All 209 were run: each that was not kept, and why |
| [The manual's caveats, read again](caveats-reread.md) | Which of 21 caveats excused a bug, and which stand |
