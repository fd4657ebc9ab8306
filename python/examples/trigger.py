"""Queues a follow-up observation for each young transient, once, however often it is killed.

A young transient is an object that is seen for the second night, in the same place, and brighter
if both nights have one band. That leaves out asteroids and cosmic rays. While a survey is young,
every variable star is new too, so objects that were first seen in its first weeks do not count.

The position file means that no alert is missed, and that at worst the last one comes again. The
queue's primary key then drops that one. A scheduler reads the queue, and marks rows done.
"""

import argparse
import sqlite3
import time

import skytile

YOUNG = (
    "isPrimary AND nNights = 2 AND mjd - firstMjd < 5 AND flux > 0 AND coalesce(riseRate, 1) > 0"
    " AND separationArcsec < 0.5 AND flags = 0"
)


def survey_start(client: skytile.Client) -> float:
    """The earliest time. Exposures are listed as they were saved, which may be another order."""
    while (start := min((each["mjd"] for each in client.exposures()), default=None)) is None:
        time.sleep(10)
    return float(start)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("queue", help="an SQLite file")
    parser.add_argument("urls", nargs="+", help="the nodes")
    parser.add_argument("--from", dest="start", type=int, help="the first exposure; or the next")
    parser.add_argument("--until", type=int, help="the last exposure; by default there is none")
    parser.add_argument("--quiet-days", type=float, default=30, help="the days that do not count")
    parser.add_argument(
        "--site",
        nargs=2,
        type=float,
        metavar=("LON", "LAT"),
        help="queue only what is 30 degrees up there for over a dark hour of the next 24",
    )
    args = parser.parse_args()

    client = skytile.Client(args.urls)
    start = survey_start(client)

    queue = sqlite3.connect(args.queue)
    queue.execute(
        "CREATE TABLE IF NOT EXISTS requests"
        " (objectId INTEGER PRIMARY KEY, alertId INTEGER, ra REAL, dec REAL, done INTEGER)"
    )
    wanted = f"{YOUNG} AND firstMjd >= {start + args.quiet_days}"
    if args.site:
        wanted += f" AND hoursVisible({args.site[0]}, {args.site[1]}, 30) > 1"
    with client.alerts(
        where=wanted,
        history=False,
        from_exposure=args.start,
        until_exposure=args.until,
        position_file=args.queue + ".position",
    ) as stream:
        print("listening", flush=True)
        for alert in stream:
            seen = alert["detection"]
            row = (alert["objectId"], alert["alertId"], seen["ra"], seen["dec"])
            with queue:
                added = queue.execute("INSERT OR IGNORE INTO requests VALUES (?, ?, ?, ?, 0)", row)
            if added.rowcount:
                print("queued", *row, flush=True)


if __name__ == "__main__":
    main()
