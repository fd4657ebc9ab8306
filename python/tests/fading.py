"""The manual's condition for what is fading fast and red, and the same in NumPy."""

import numpy
import pandas
import pyarrow

from cluster import conditions

(WHERE,) = conditions("reference/filters.md")


def alerts_of(client, **selection):
    """Light alerts as one table by their ids, with the fields of their detections."""
    with client.batches(from_exposure=1, follow=False, history=False, **selection) as stream:
        batches = list(stream)
        fields = ["alertId", "objectId", "exposureId", "detection"]
        table = pyarrow.Table.from_batches(batches, stream.schema).select(fields).flatten()
    table = table.to_pandas().rename(columns=lambda name: name.removeprefix("detection."))
    return table.set_index("alertId").sort_index()


def fading_and_red(alerts):
    """The ids of those that pass, from their detections alone. Times must rise with exposures."""
    rows = alerts.astype({"flux": float, "fluxErr": float}).reset_index()
    # An exposure counts by its strongest detection of the object, and of equals the first.
    strongest = (rows["flux"].abs() / rows["fluxErr"]).groupby(
        [rows["objectId"], rows["exposureId"]]
    )
    counted = rows.loc[strongest.idxmax()].sort_values("exposureId")

    def previous(earlier, *same):
        found = pandas.merge_asof(
            rows[["exposureId", "objectId", *same]],
            earlier[["exposureId", "objectId", *same, "mjd", "flux", "fluxErr"]],
            on="exposureId",
            by=["objectId", *same],
            allow_exact_matches=False,
        )
        return (found[name].to_numpy() for name in ("mjd", "flux", "fluxErr"))

    mjd, flux, error = (rows[name].to_numpy() for name in ("mjd", "flux", "fluxErr"))
    then, before, error_before = previous(counted, "band")
    (mjd_g, g, _), (mjd_r, r, _) = (previous(counted[counted["band"] == it]) for it in "gr")
    with numpy.errstate(all="ignore"):
        fall = 2.5 * numpy.log10(before / flux)
        is_fading = (flux > 0) & (fall > 0.3 * (mjd - then))
        is_significant = before - flux > 3 * numpy.hypot(error, error_before)
        is_red = (g > 0) & (2.5 * numpy.log10(r / g) > 0.3) & (abs(mjd_r - mjd_g) < 1)
    return rows["alertId"][is_fading & is_significant & is_red].tolist()
