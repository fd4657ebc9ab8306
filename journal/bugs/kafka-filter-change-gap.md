# A loss near a change of filter was not seen, or was filled wrongly

**Found by** an audit of the journal, for the exposure of the change. Trying it showed more: after a filter was narrowed, a loss that reached behind the change came back with 5 of an exposure's 10 alerts, and the topic was called complete.
A reading of `Tail` had the opposite case, in which a tombstone sends alerts from before a filter was widened.

**Cause.** A position had only a hash of the last filter, and the first whole exposure that it chose. Every comparison used today's filter.

**Fix.** The position [keeps the filters](../kafka-what-a-topic-is-owed.md), each with the alert after which it began. Where 4.0.0 left no text, a partition that has lost nothing is sent nothing from that time, and a loss that may reach into it halts the topic.

**Cost.** New fields in the position, which 4.0.0 skips. If it leads in between, they are taken again from the earlier positions or the nodes' copies.

**What stays.** If a filter is changed while the brokers refuse an alert, what was on its way then is not judged.

**Tests.** The first five of `PastTest`, and `FilterHistoryTest`. Two cases of `ResumptionTest` and one of `TakeOverTest` gave the writer the wide filter's alerts whatever it asked for. They now give it those of the filter that it asks for, and assert the same.
