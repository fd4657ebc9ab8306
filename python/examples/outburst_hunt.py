"""Searches the survey so far for slow outbursts, lists them, and plots the likeliest."""

import argparse
from pathlib import Path

from matplotlib.figure import Figure

import skytile

# A flagged or doubtful detection may be a cosmic ray. Alerts of recipe 1 have no confidence.
SOUND = "flags = 0 AND (matchConfidence < 0.9) IS NOT TRUE"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plots", type=Path, help="a folder for the plots")
    parser.add_argument("urls", nargs="+", help="the nodes")
    parser.add_argument("--least", type=float, default=0.15, help="the least outburst score")
    parser.add_argument("--top", type=int, default=10, help="how many to show")
    args = parser.parse_args()

    client = skytile.Client(args.urls)
    first_mjd: dict[int, float] = {}
    best: dict[int, float] = {}
    # The nodes filter, and histories are fetched only for the few that are plotted.
    for alert in client.alerts(
        from_exposure=1,
        follow=False,
        where=f"isPrimary AND outburst > {args.least} AND {SOUND}",
        history=False,
    ):
        star = alert["objectId"]
        mjd = alert["detection"]["mjd"]
        first_mjd[star] = min(mjd, first_mjd.get(star, mjd))
        best[star] = max(best.get(star, 0), alert["outburst"])

    args.plots.mkdir(parents=True, exist_ok=True)
    print("objectId outburst flaggedMjd")
    for star in sorted(best, key=lambda star: -best[star])[: args.top]:
        print(star, f"{best[star]:.3f}", f"{first_mjd[star]:.2f}")
        figure = Figure(layout="constrained")
        axes = skytile.plot_light_curve(client.light_curve(star, limits=True), figure.subplots())
        axes.axvline(first_mjd[star], color="grey", linestyle=":")
        axes.set_title(f"object {star}")
        figure.savefig(args.plots / f"{star}.png")


if __name__ == "__main__":
    main()
