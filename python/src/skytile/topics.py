"""Orders on the topics that Kafka's consumers read."""

import json
from collections.abc import Mapping
from contextlib import closing
from typing import Any, cast
from urllib.parse import quote

from .connection import Connection, Node
from .errors import OtherHistory, Refused
from .nodes import target_of


def order_topic(
    method: str, name: str, query: Mapping[str, object], files: Mapping[str, bytes], node: Node
) -> dict[str, Any]:
    """Gives the topic as the node describes it."""
    target = target_of(f"/v1/topics/{quote(name, safe='')}", query)
    try:
        with closing(Connection(node, target, "application/json", files, method)) as answer:
            body = answer.read_rest()
    except OtherHistory as taken:  # A stream's 409 means that, but this one is about the name.
        raise Refused(str(taken)) from None
    return cast(dict[str, Any], json.loads(body))
