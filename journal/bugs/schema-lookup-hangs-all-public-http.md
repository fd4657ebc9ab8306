# schema-lookup-hangs-all-public-http

**Found by** an independent test of streams. One `POST /subjects/x` of 8 kB for each core silenced every public route, health included, until a restart.

**Cause.** The registry gave a stranger's schema to Avro's parser, which checks defaults by expanding them: 50 records that each hold the one before twice take 2^50 steps. Handlers run on virtual threads, which nothing preempts, and health and status ran on the same carriers.

**Fix.** The registry only asks whether a schema is one of ours. One of over 4,000 tokens, 40 levels or 256 characters in a name cannot be, and gets its 404 unparsed. The rest are parsed without checking defaults. Health, status and metrics now have platform threads of their own, so that the next such bug cannot hide a node's state.

Comparing the JSON text would have been shorter, but a client may spell the same schema in other ways, and those were found before.

**Cost.** A large schema that is also invalid gets 404, where it got 422. Up to 256 more threads exist during a flood of status requests.

**Tests.** `RegistryRoutesTest`; `HttpLimitsTest.statusDoesNotShareThePublicHandlersThreads`.
