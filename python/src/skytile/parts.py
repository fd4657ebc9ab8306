"""Reads a stream in several processes, since one decodes alerts slower than a node sends them."""

import multiprocessing
import os
import threading
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import closing
from multiprocessing.connection import Connection
from pathlib import Path
from typing import TypeVar, Unpack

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
    **selection: Unpack[Selection],
) -> list[T]:
    """Calls the handler on each part's stream in a process of its own, and lists what they return.

    An object's alerts all fall in one part. If one handler fails, the others are ended and its
    error is raised here. The handler must be importable, as `multiprocessing` requires.
    """
    files = files_of(selection)
    selection["watchlist"], selection["region"] = files.get("watchlist"), files.get("region")
    if position_folder is not None:
        Path(position_folder).mkdir(parents=True, exist_ok=True)
    if query_of(selection).keys().isdisjoint(STARTS):
        selection["from_exposure"] = _live_start(client, parts, position_folder)
    spawning = multiprocessing.get_context("spawn")
    watched, lifeline = spawning.Pipe(duplex=False)
    with watched, ProcessPoolExecutor(parts, spawning, _end_with, (watched,)) as pool:
        try:
            futures = [
                pool.submit(_read_part, client, handler, (i, parts), position_folder, selection)
                for i in range(parts)
            ]
            for future in as_completed(futures):
                future.result()
        except BaseException:
            lifeline.close()
            raise
    lifeline.close()
    return [future.result() for future in futures]


def _live_start(client: Client, parts: int, folder: AnyPath | None) -> int:
    """One start for all parts, which is kept for those that have not yet noted a position."""
    now = Position("from", client.status()["lastPublished"] + 1)
    if folder is None:
        return now.value
    with closing(PositionFile(Path(folder, "start"), f"0/{parts}")) as file:
        start = file.found or now
        file.write(start)
    return start.value


def _read_part(
    client: Client,
    handler: Callable[[Stream], T],
    part: tuple[int, int],
    folder: AnyPath | None,
    selection: Selection,
) -> T:
    file = None if folder is None else Path(folder, f"part-{part[0]}")
    with client.alerts(position_file=file, part=part, **selection) as stream:
        return handler(stream)


def _end_with(lifeline: Connection) -> None:
    """The pipe closes when the parent gives up, or dies in any way."""

    def watch() -> None:
        lifeline.poll(None)
        os._exit(1)

    threading.Thread(target=watch, daemon=True).start()
