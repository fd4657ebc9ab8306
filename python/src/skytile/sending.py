"""Sends a worker's chips."""

import http.client
import json
import time
from collections.abc import Mapping, Sequence
from contextlib import closing
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple, Self
from urllib.parse import quote, urlsplit

import urllib3

from . import arguments
from .arguments import Mjd
from .connection import Node, interrupt_socket
from .errors import Refused, Unavailable, of_answer
from .nodes import LOG, Nodes, Streamed, local_nodes, target_of
from .receipts import Receipts
from .selection import AnyPath

_SILENCE_SECONDS = 15

_PAUSE_SECONDS = 0.2
"""It does not grow, since a worker that came back late would miss its exposure's deadline."""


class _Answer(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes


class ChipSender:
    """One worker's way into a cluster that has a declared camera. For one thread.

    Args:
        urls: one node's URL, or several so that one may fail.
        token: the ingest token.
        receipts: this worker's own file for the receipts that it is given. They are sent with later
            chips, so that a cluster which has lost exposures gives the same alerts, or refuses.
        ca: the PEM certificate to trust for HTTPS, in place of the system's.
        patience: the seconds that one `send` may take before `Unavailable` is raised.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        receipts: AnyPath,
        ca: AnyPath | None = None,
        patience: float = 3600,
    ) -> None:
        listed = [urls] if isinstance(urls, str) else list(urls)
        self._nodes = Nodes(listed, None if ca is None else str(ca), _SILENCE_SECONDS, Streamed())
        self._token = arguments.text("token", token).strip()
        self._patience = arguments.seconds("patience", patience)
        self._receipts = Receipts(receipts)
        self._asking_for_token: set[str] = set()

    @classmethod
    def local(cls, folder: AnyPath, *, receipts: AnyPath) -> Self:
        """The cluster that ``skytile cluster up --dir FOLDER`` made."""
        urls, ca = local_nodes(folder)
        token = json.loads(Path(folder, "cluster.json").read_bytes())["ingestToken"]
        return cls(urls, token, receipts=receipts, ca=ca)

    def send(
        self,
        exposure_id: int,
        chips: int | str,
        table: bytes | str,
        *,
        mjd: Mjd,
        band: str,
        previous: int | None = None,
        coverage: bytes | str | None = None,
        parameters: Mapping[str, str] | None = None,
    ) -> dict[str, Any]:
        """Returns the cluster's answer once the exposure is saved with these chips.

        It waits for the exposure's turn and for its other chips, and sends again after a failover.
        `Refused` means that it is bad input, or that the exposure was saved without it.

        Args:
            chips: a chip's number, or a list such as ``"0-3"``.
            table: the content of a CSV or Avro file.
            coverage: the content of a table of these chips' outlines and depths.
            parameters: any others of an upload, such as ``{"badRows": "skip"}``.
        """
        own = arguments.whole("exposure_id", exposure_id)
        before = own - 1 if previous is None else arguments.whole("previous", previous)
        listed = chips if isinstance(chips, str) else str(arguments.whole("chips", chips))
        query = {
            "mjd": arguments.mjd("mjd", mjd),
            "band": arguments.text("band", band),
            "previous": before,
            "receipt": self._receipts.of(own),
            "previousReceipt": self._receipts.of(before),
            **(parameters or {}),
        }
        parts = {"detections": table} | ({} if coverage is None else {"coverage": coverage})
        body, content_type = urllib3.encode_multipart_formdata(parts)
        target = target_of(f"/v1/exposures/{own}/chips/{quote(listed, safe='')}", query)
        saved = self._until_saved(target, body, content_type)
        if "receipt" in saved:
            self._receipts.keep(own, saved["receipt"])
        return saved

    def _until_saved(self, target: str, body: bytes, content_type: str) -> dict[str, Any]:
        end, last = time.monotonic() + self._patience, "no answer"
        has_failed = False
        while (left := end - time.monotonic()) > 0:
            pause = _PAUSE_SECONDS
            try:
                answer = self._put(self._nodes.node, target, body, content_type, left)
                said = _said_by_a_node(answer)
            except (OSError, http.client.HTTPException, ValueError, Unavailable) as failure:
                last = str(failure)
                self._nodes.pass_over(failure, is_first=not has_failed)
                has_failed = True
            else:
                if answer.status in (HTTPStatus.OK, HTTPStatus.CREATED):
                    return said
                if said["error"] != last:
                    LOG.info("waiting: %s", said["error"])
                last = said["error"]
                if answer.status != HTTPStatus.TOO_EARLY:
                    pause = float(answer.headers.get("Retry-After", 1))
            time.sleep(pause)
        raise Unavailable(f"the chips were not acknowledged in {self._patience:g} s: {last}")

    def _put(
        self, node: Node, target: str, body: bytes, content_type: str, seconds: float
    ) -> _Answer:
        """A token goes in the clear only to a server that asks for it there."""
        if node.tls is None and node.url not in self._asking_for_token:
            bare = _exchange(node, target, b"", {}, min(seconds, _SILENCE_SECONDS))
            if bare.status != HTTPStatus.UNAUTHORIZED:
                raise of_answer(bare.status, bare.headers["Content-Type"], bare.body)
            self._asking_for_token.add(node.url)
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": content_type}
        return _exchange(node, target, body, headers, seconds)


def _exchange(
    node: Node, target: str, body: bytes, headers: Mapping[str, str], seconds: float
) -> _Answer:
    """A node that holds a chip is silent until the others come, so it is left only if unfit."""
    with closing(node.connect()) as link:
        link.sock.settimeout(None if seconds == float("inf") else seconds)
        with node.watch.waiting(partial(interrupt_socket, link.sock)):
            link.request("PUT", urlsplit(node.url).path + target, body, headers)
            answer = link.getresponse()
            return _Answer(answer.status, answer.headers, answer.read())


def _said_by_a_node(answer: _Answer) -> dict[str, Any]:
    """An acknowledgment, or a reason to wait. Anything else is raised."""
    is_json = answer.headers["Content-Type"] == "application/json"
    said: dict[str, Any] = json.loads(answer.body) if is_json else {}
    is_saved = answer.status in (HTTPStatus.OK, HTTPStatus.CREATED) and "detections" in said
    may_pass = answer.status in (HTTPStatus.TOO_EARLY, HTTPStatus.TOO_MANY_REQUESTS)
    if is_saved or ("error" in said and (may_pass or "awaits" in said)):
        return said
    error = of_answer(answer.status, answer.headers["Content-Type"], answer.body)
    raise Refused(str(error)) if isinstance(error, Refused) else error
