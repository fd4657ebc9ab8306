"""Reads a stream in several processes, since one decodes alerts slower than a node sends them."""

import multiprocessing
import os
import threading
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import closing
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import TypeVar, Unpack, cast

from . import arguments
from .client import Client
from .position import Position, PositionFile
from .selection import STARTS, AnyPath, Selection, files_of, query_of
from .stream import Stream

T = TypeVar("T")


def read_in_parts(
    client: Client,
    handler: Callable[[Stream], T],
    parts: int,
    *,
    position_folder: AnyPath | None = None,
    autocommit: bool = True,
    follow: bool = True,
    **selection: Unpack[Selection],
) -> list[T]:
    """Calls the handler on each part's stream in a process of its own, and lists what they return.

    An object's alerts all fall in one part. If one handler fails, the others are ended and its
    error is raised here. The handler must be importable, as `multiprocessing` requires.
    """
    follow = arguments.flag("follow", follow)
    files = files_of(selection)
    selection["watchlist"], selection["region"] = files.get("watchlist"), files.get("region")
    selection["exclude"] = files.get("exclude")
    if position_folder is not None:
        Path(position_folder).mkdir(parents=True, exist_ok=True)
    query = query_of(selection)
    if query.keys().isdisjoint(STARTS):
        selection["from_exposure"] = _live_start(client, parts, position_folder)
    if not follow:
        selection["until_exposure"] = _present_end(client, cast(int | None, query.get("until")))
    read = partial(_read_part, client, handler, position_folder, autocommit, selection)
    spawning = multiprocessing.get_context("spawn")
    watched, lifeline = spawning.Pipe(duplex=False)
    with watched, ProcessPoolExecutor(parts, spawning, _end_with, (watched,)) as pool:
        try:
            futures = [pool.submit(read, (i, parts)) for i in range(parts)]
            for future in as_completed(futures):
                future.result()
        except BaseException:
            lifeline.close()
            raise
    lifeline.close()
    return [future.result() for future in futures]


def _present_end(client: Client, until: int | None) -> int:
    """One end for all parts. A mirror's status may be behind, but it catches up for a stream."""
    with client.alerts(follow=False, until_exposure=until, history=False) as empty:
        return empty.complete_through if until is None else min(until, empty.complete_through)


def _live_start(client: Client, parts: int, folder: AnyPath | None) -> int:
    """One start for all parts, which is kept for those that have not yet noted a position."""
    if folder is None:
        return int(client.status()["lastPublished"]) + 1
    # A stream writes its live start to a new file, and has an existing one checked.
    path = Path(folder, "start")
    client.alerts(position_file=path, part=(0, parts), history=False).close()
    with closing(PositionFile(path, f"0/{parts}")) as file:
        return cast(Position, file.found).value


def _read_part(
    client: Client,
    handler: Callable[[Stream], T],
    folder: AnyPath | None,
    autocommit: bool,
    selection: Selection,
    part: tuple[int, int],
) -> T:
    file = None if folder is None else Path(folder, f"part-{part[0]}")
    with client.alerts(position_file=file, autocommit=autocommit, part=part, **selection) as stream:
        return handler(stream)


def _end_with(lifeline: Connection) -> None:
    """The pipe closes when the parent gives up, or dies in any way."""

    def watch() -> None:
        lifeline.poll(None)
        os._exit(1)

    threading.Thread(target=watch, daemon=True).start()
