# python-order-or-mask-lost

**Found by** trying about 80 odd values on the Python package's keywords. `light_curves(DataFrame([11, 12]))` asked for object 0, the column's label. Sets as a watchlist's rows or columns were read in their arbitrary order,
Series with different indexes were paired by position, and Astropy's masked records were sent with the values under the mask. `outage`, `silence` and `patience` took any object, and could fail only when a node did.

**Cause.** Each is iterable or looks like a number, so nothing objected.

**Fix.** Masks and spans of time are converted, and the rest is refused. An angle is still only a number with a unit: the `l` of a galactic coordinate, given as `ra`, carries no frame that could be checked.

**Tests.** `test_arguments.py`.
