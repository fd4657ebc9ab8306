"""Writes astropy-hours-visible.csv: mjd (TAI), lon, lat, ra, dec, minAltitude and the hours."""

import random

import numpy
from astropy import units
from astropy.coordinates import AltAz, EarthLocation, SkyCoord, get_sun
from astropy.time import Time
from astropy.utils import iers

iers.conf.auto_download = False
iers.conf.auto_max_age = None
chance = random.Random(1)
minutes = (numpy.arange(1440) + 0.5) / 1440
with open("astropy-hours-visible.csv", "w") as out:
    for _ in range(200):
        bounds = [(42_000, 80_000), (-180, 360), (-90, 90), (0, 360), (-90, 90), (-20, 50)]
        mjd, lon, lat, ra, dec, least = row = [round(chance.uniform(*each), 4) for each in bounds]
        times = Time(mjd + minutes, format="mjd", scale="tai")
        frame = AltAz(obstime=times, location=EarthLocation.from_geodetic(lon, lat))
        is_up = SkyCoord(ra, dec, unit=units.deg).transform_to(frame).alt.deg >= least
        is_dark = get_sun(times).transform_to(frame).alt.deg < -12
        print(*row, f"{24 * (is_up & is_dark).mean():.3f}", sep=",", file=out)
