"""One request for a stream, on a socket of its own."""

import http.client
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from functools import partial
from queue import SimpleQueue
from typing import NamedTuple
from urllib.parse import urlsplit

import urllib3

from .errors import SurveyBehind, of_answer
from .node_watch import NodeWatch

ENDED_EARLY = "it ended before its last mark, as it may behind a proxy"

_SLOWEST_UPLOAD_BYTES_PER_SECOND = 32_000


class Node(NamedTuple):
    url: str
    tls: ssl.SSLContext | None
    silence: float
    watch: NodeWatch
    token: str | None = None

    def connect(self) -> http.client.HTTPConnection:
        host = urlsplit(self.url).netloc
        link = (
            http.client.HTTPSConnection(host, timeout=self.silence, context=self.tls)
            if self.tls
            else http.client.HTTPConnection(host, timeout=self.silence)
        )
        # Nothing can interrupt a connect, so it has a thread that can be left behind.
        ends: SimpleQueue[Exception | None] = SimpleQueue()
        threading.Thread(target=_dial, args=(link, ends), name="skytile-dial", daemon=True).start()
        with self.watch.waiting(lambda: ends.put(TimeoutError("it did not answer in time"))):
            if failure := ends.get():
                raise failure
        return link

    def round_trip(self, near_enough: float) -> float:
        """The least time that a few small requests take. It stops at one that is quick enough."""
        least = float("inf")
        with _as_a_cut(), closing(self.connect()) as link:
            for _ in range(2):
                start = time.monotonic()
                with self.watch.waiting(partial(interrupt_socket, link.sock)):
                    link.request("GET", urlsplit(self.url).path + "/healthz")
                    link.getresponse().read()
                least = min(least, time.monotonic() - start)
                if least < near_enough:
                    break
        return least


def upload_seconds(files: Mapping[str, bytes]) -> int:
    """Socket buffers hide how far an upload has got, so its time follows from its size."""
    return sum(map(len, files.values())) // _SLOWEST_UPLOAD_BYTES_PER_SECOND


class Connection:
    """The body of a 200. Whatever goes wrong with the socket is an `EOFError`, as a cut is."""

    waited: Callable[[float], None] | None = None
    """Hears how long each read took."""

    def __init__(
        self, node: Node, target: str, accept: str, files: Mapping[str, bytes], method: str = ""
    ) -> None:
        self._watch = node.watch
        body, headers = None, {"Accept": accept}
        if node.token:
            headers["Authorization"] = f"Bearer {node.token}"
        if files:
            body, headers["Content-Type"] = urllib3.encode_multipart_formdata(files)
        if upload_seconds(files):
            # Only a node that has just answered is given the time for an upload.
            node.round_trip(near_enough=float("inf"))
        with _as_a_cut():
            link = node.connect()
            self._socket = link.sock
            try:
                self._socket.settimeout(node.silence + upload_seconds(files))
                with self._watch.waiting(self.interrupt):
                    method = method or ("POST" if body else "GET")
                    link.request(method, urlsplit(node.url).path + target, body, headers)
                    self._response = link.getresponse()
                self._socket.settimeout(node.silence)
                self.headers = self._response.headers
                if self._response.status not in (200, 201):
                    with self._response as answer:
                        why = of_answer(answer.status, self.headers["Content-Type"], answer.read())
                    raise SurveyBehind(why) if self.headers["Skytile-Behind"] else why
            except BaseException:
                link.close()
                raise
        self._taken = 0
        self.closed = False

    def read(self, size: int) -> bytes:
        """All of these bytes. After some short reads, fastavro would raise other errors."""
        pieces, left = [], size
        read = self._response.read1 if self.waited else self._response.read
        try:
            with self._watch.waiting(self.interrupt):
                while left:
                    # Piece by piece, so that a trickle is noticed before its block has come.
                    start = time.monotonic()
                    pieces.append(read(left))
                    if self.waited:
                        self.waited(time.monotonic() - start)
                    if not pieces[-1]:
                        raise EOFError(ENDED_EARLY)
                    left -= len(pieces[-1])
        except (OSError, http.client.HTTPException) as failure:
            raise EOFError(repr(failure)) from failure
        self._taken += size
        return b"".join(pieces)

    def read_rest(self) -> bytes:
        """For an answer that has no marks, and ends where HTTP says."""
        with _as_a_cut(), self._watch.waiting(self.interrupt):
            return self._response.read()

    def tell(self) -> int:
        return self._taken

    def interrupt(self) -> None:
        """Fails a read on another thread."""
        interrupt_socket(self._socket)

    def close(self) -> None:
        self.closed = True
        self._response.close()
        self._socket.close()


def _dial(link: http.client.HTTPConnection, ends: SimpleQueue[Exception | None]) -> None:
    try:
        link.connect()
        ends.put(None)
    except Exception as failure:
        ends.put(failure)


def interrupt_socket(link: socket.socket) -> None:
    with suppress(OSError):
        # A TLS socket's own method would take its state from under the thread that reads.
        socket.socket.shutdown(link, socket.SHUT_RDWR)


@contextmanager
def _as_a_cut() -> Iterator[None]:
    try:
        yield
    except (OSError, http.client.HTTPException) as failure:
        raise EOFError(repr(failure)) from failure
