# The manual's caveats, read again

An independent reading of 3.0.0's manual listed 21 places, E1 to E21, where a caveat narrowed a promise. We asked of each whether it excused a wrong default.

| | the caveat | what became of it |
| --- | --- | --- |
| E1 | one voter dead and another rebooted wait for an operator | It stands: [no rule can end that wait safely](bugs/one-dead-and-one-rebooted-wait.md). The message now says when `go-on` loses nothing |
| E2 | a slow voter that the majority needs | [Measured, and a wait beyond the bytes removed](bugs/slow-needed-voter-misses-the-minute.md). The manual states the floor |
| E3 | a tile's last replica on a slow disk | It stands. Most of that tile's replicas are away, so the minute is not promised |
| E4 | "published" stops short of the subscriber | The oldest wait now runs until alerts are built, and the page's verdict [is that night's](bugs/page-verdict-of-another-night.md). A [slow outward link](bugs/slow-outward-link-starves-stock-readers.md) has its own account |
| E5 | a saved exposure can stop each leader | A bug. [Dense fields are read in pieces](bugs/dense-field-kills-every-leader.md), and [lowered memory stops no node](bugs/lowered-memory-stops-each-leader.md) |
| E6 | a resend of recipe 1 gets other bytes | A wrong default. [Such a resend is refused](bugs/old-recipe-resent-with-other-bytes.md) unless the sender insists |
| E7 | nothing is promised once every copy is gone | It stands |
| E8 | the guard's limits | [Unsynced names](bugs/unsynced-rename-trusted-after-restart.md) and [streams of lost exposures](bugs/lost-exposures-still-streamed.md) were bugs. [An old copy among rebooted voters](bugs/guard-cannot-see-an-old-log-after-reboots.md) is mended as far as any rule can |
| E9 | the rule misplaces some detections | It stands: no alert may change. The manual [now shows where the rule is worse](bugs/manual-omits-where-the-rule-is-worse.md) |
| E10 | "earlier" goes by id | It stands, as the contract has it |
| E11 | ingest refuses for more reasons than the backlog | It stands. Each refusal names its cause |
| E12 | Kafka repeats, and one alert halts all topics | [The halt](bugs/one-large-alert-halts-all-topics.md) and [repeats at a planned stop](bugs/mirror-planned-stop-repeats-kafka-alerts.md) were bugs. What release 1 wrote in transactions cannot be rewritten |
| E13 | much was not measured | It stands, and says so |
| E14 | any stream may be evicted | [Cutting a reader for those that stall](bugs/stalled-readers-get-a-fast-one-cut.md) was a bug. Subscribers must still resume after a node's death |
| E15 | options that may save an incomplete exposure | Each is opt-in, and says what it allows. The defaults that saved short were bugs: [missing chips](bugs/missing-chips-saved-by-default.md) and [copied markers](copied-markers.md) |
| E16 | incomplete answers that look whole | [A CSV cut behind a proxy](bugs/csv-cut-hidden-by-a-proxy.md) was a bug. The outbursts' answer says how many nights it has searched. What pyvo hides is in the answer |
| E17 | false limits of release 2 stay | It stands: no alert may change |
| E18 | the upgrade to 3 stops all; an export is decided again | 3.1.0 rolls from 3.0.0, and [a loaded export keeps its limits](bugs/export-reloaded-loses-coverage.md). Going back still needs a backup |
| E19 | a shard of format 1 is proved by counts | [It is now also compared with its replicas, or with the exposures' hashes](bugs/format-1-shard-proved-by-counts.md) |
| E20 | a wait may rest on the time of day | It stands. No other clock outlives a restart of all nodes, and the wait is null where it is plainly wrong |
| E21 | `outburst` misses its goal | It stands, and is no fault of correctness |
