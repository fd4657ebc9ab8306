# avro-header-stops-node

**Found by** an independent test of uploads, with aliases in place of named types, by a watchlist and by the schema registry.

The watchlist is [one account](avro-watchlist-header-stops-node.md), and the registry [another](schema-lookup-hangs-all-public-http.md). They name the tests.
