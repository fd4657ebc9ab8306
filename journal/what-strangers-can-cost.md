# What a stranger's bytes can turn into

Five ways to stop a node without a token were found in one hour, so we went through every public route and parser. The question for each was what is made from the input, and what is charged before that. A mirror serves the same routes by the same code, with the same shares.

## Routes

| input | turns into | bound | test |
| --- | --- | --- | --- |
| a connection | a descriptor and buffers | 4,096, and the free descriptors | `HttpLimitsTest`, `AcceptBrakeTest` |
| a TLS handshake or record, half sent | buffers outside the heap | 64 KiB each, in the budget of heads (new) | `HttpLimitsTest` |
| a head, half sent, whole or pipelined | decoded headers and parameters | 48 KiB each, and one budget for all (new) | `HttpLimitsTest`, `MalformedRequestTest` |
| a body | its bytes, unpacked | a limit for each route, reserved before it is read; small ones count with the head (new) | `HttpServerTest`, `HttpLimitsTest` |
| multipart | parts and their headers | 2 or 3 parts of 16 headers | `HttpLimitsTest` |
| `/v1/alerts`: its filter | terms, a tree of cones, ranges | turns to read it, then its bytes until the connection closes | `FilterFloodEndToEndTest`, `WhereTest` |
| the same | a search for its patch of sky | 4 at once (new) | none of its own; the flood of long `IN` lists below |
| `/v1/alerts`: its position | a listing, keys and columns | turns within a budget (new) | `CrowdedStreamsTest` |
| `/v1/alerts`: its pace | queued blocks, also after the end | the pool, with turns and eviction of the stalled (new) | `CrowdedStreamsTest`, `SlowReadersTest` |
| `/v1/alerts`: a sparse filter | an unfinished block | a budget, then a temporary file (new) | `OpenBlockTest` |
| an alert or object by id | a page of history as text | 32 at once; long ones stream, within 128 MiB | `LongHistoryEndToEndTest` |
| cones, `/v1/scs` | up to 100,000 rows | 8 at once, then the budget of unread answers | `HttpLimitsTest` for that budget |
| `/v1/light-curves` | ids or cones, and pages ahead | one reading at once; 32 MiB each, charged first | the flood below |
| `/v1/outbursts` | one replay of the node's own | 8 wait for it | the flood below |
| status, exposures, health, metrics | pages of up to 5,000 rows | 256 requests, on their own threads (new) | `HttpLimitsTest` |
| the web page | one of its files | the budget of unread answers | `HttpLimitsTest` |
| `POST /subjects/…` | an Avro schema | parsed only if small enough to be ours (new) | `RegistryRoutesTest` |
| the feed's news and slices | whole files, read once | a cache, one older read at a time, 64 KiB held for each reader | `FeedFloodTest` |
| the feed's pages | a page of a shard | 4 at once, then the budget of unread answers | `CopyTurnsTest` |

## Parsers

Each table spends from one budget for its request, before it unpacks or builds anything.

| format | what could grow | bound | test |
| --- | --- | --- | --- |
| gzip | output; the stack, by members | the budget; a reader that loops (new) | `WatchlistReaderTest`, `HostileTablesTest` |
| CSV, IPAC | the header's search, a value, comments | 128 KiB; 1 MiB; one pass (new) | `CsvTest`, `HostileTablesTest` |
| ECSV | YAML's nodes and aliases | the budget | `WatchlistReaderTest` |
| VOTable | elements, names, entities, the log | the budget; no DTD; decoded by us (new) | `WatchlistReaderTest`, `HostileTablesTest` |
| FITS | cards, tables, declared sizes | the budget, and the file's length | `WatchlistReaderTest`, `RegionTest` |
| Parquet | the footer, pages | the budget | `WatchlistReaderTest` |
| Avro | the schema and header (new), blocks, values of no bytes | the budget; no copy (new); 8 values a byte | `AvroTest`, `HostileTablesTest` |
| MOC | cells | their count | `RegionTest` |
| `where` | the parser's time; copies of a term | screened tokens; one copy (new) | `WhereTest` |

## What we ran

On one node of 512 MiB with four cores:

- **62 hostile files**, each at its format's weak spot and up to the largest body. None took over 2 s. [One got a 500](bugs/gzip-members-overflow-the-stack.md).
- **22 floods** of 500 to 4,000 connections, with an upload of 150,000 detections during each, and a live reader at another address. The node lived through all, saved each upload within 0.5 s, and answered status and health at once.
  One flood [starved the live reader](turns-for-streams.md#queued-blocks), and one [cut its own readers](bugs/unfinished-blocks-fill-the-memory.md). Both are mended.
- **Three floods of HTTPS**, as an afterthought, since all the others had been plain. [One ended the node](bugs/half-a-handshake-stops-node.md), and is mended.

The longest wait since then was 31 s, beside 1,000 Arrow streams that never read. By reading, those that wait for memory keep their turns at listings, and the live reader waits for one of them. Taking those turns away could leave a stream with never both at once.

Reading the code had found the unfinished blocks, and we had judged them too small to matter. It had missed the starved reader, and so had the simulation, until it was told what to look for.
