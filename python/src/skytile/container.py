"""Reads the stream's Avro container as fastavro would, but leaves histories to a faster reader."""

import io
import json
from collections.abc import Iterator
from itertools import islice
from typing import IO, Any

import fastavro

from . import history
from .errors import SkytileError


def read_blocks(container: IO[bytes], *, lazy: bool) -> Iterator[Iterator[Any]]:
    """Each block's alerts, or its word of progress. A block is decoded only once it is iterated."""
    blocks = fastavro.block_reader(container)
    union, matches = json.loads(blocks.metadata["avro.schema"]), None
    if union[0]["name"] == "MatchedAlert":
        alert, *beside = union[0]["fields"]
        matches = fastavro.parse_schema(union[0] | {"fields": beside})
        union[0] = {"namespace": union[0]["namespace"]} | alert["type"]
    entries = _entries_of(union[0]["fields"])
    if entries is None:
        yield from (map(_flat, block) for block in blocks)
    else:
        heads = _schema_of_heads(union)
        yield from (_decode(block, heads, entries, matches, lazy) for block in blocks)


def _flat(record: Any) -> Any:
    """An alert with its matches as further keys, where it came in a record around it."""
    return record.pop("alert") | record if "alert" in record else record


def _decode(
    block: Any, heads: Any, entries: history.Entries, matches: Any, lazy: bool
) -> Iterator[Any]:
    records, histories = _split(block.bytes_, block.num_records, heads, entries, matches)
    eager = None if lazy or not any(histories) else entries.read(b"".join(histories))
    # A block's records stay bare, so that each history is freed as soon as its user is done.
    for record, encoded in zip(records, histories, strict=True):
        if "history" not in record:
            yield record
        elif not encoded:
            yield record | {"history": []}
        elif eager is None:
            yield record | {
                "history": history.LazyHistory(record["history"], encoded, entries.schema)
            }
        else:
            yield record | {"history": list(islice(eager, record["history"]))}


def _entries_of(fields: list[Any]) -> history.Entries | None:
    """None if these fields of an alert give histories a new layout."""
    if fields[-1]["name"] != "history":
        return None
    types = {field["name"]: field["type"] for field in fields}
    entry = types.get("historyType", types["history"])["items"]
    return history.Entries.of(types["detection"] if isinstance(entry, str) else entry)


def _schema_of_heads(union: list[Any]) -> Any:
    """One that reads a history's count and stops there."""
    union[0]["fields"][-1]["type"] = "long"
    # fastavro parses a bare union again at every call.
    field = {"name": "record", "type": union}
    return fastavro.parse_schema({"type": "record", "name": "Head", "fields": [field]})


def _split(
    block: io.BytesIO, count: int, heads: Any, entries: history.Entries, matches: Any
) -> tuple[list[Any], list[bytes]]:
    data = block.getvalue()
    records, histories = [], []
    for _ in range(count):
        head: Any = fastavro.schemaless_reader(block, heads, None)
        records.append(head["record"])
        if not head["record"].get("history"):
            histories.append(b"")
        elif items := entries.items.match(data, block.tell()):
            histories.append(items[1])
            block.seek(items.end())
        else:
            raise SkytileError(f"alert {records[-1]['alertId']} has a malformed history")
        if matches and "history" in records[-1]:
            records[-1] |= fastavro.schemaless_reader(block, matches, None)
    return records, histories
