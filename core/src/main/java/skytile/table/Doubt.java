package skytile.table;

import java.util.List;

/**
 * A way in which a default can be wrong, with the words that suggest it. Against a default, nothing
 * asks which column a word is near: journal/stated-units.md says why. Against the survey's
 * statement, only its {@link Claims} count.
 *
 * <p>The words are written as {@link WordTree#put} takes them.
 */
public enum Doubt {
  HOURS(
      Field.RA,
      "deg",
      """
      h, hr, hrs, hour, hours, hourangle, sidereal, as time, time units, by 15, times 15, ra 15,
      15 ra, heure, heures, hora, horas, ore, stunden, uren, timmar, tunti*, tunteina, godzin*,
      \u0447\u0430\u0441*, *\u5c0f\u65f6*\
      """),
  RADIANS(
      Field.RA,
      "deg",
      """
      rad, rads, radian, radians, radianes, radianos, radianti, bogenma*, pi,
      \u0440\u0430\u0434\u0438\u0430\u043d*, *\u5f27\u5ea6*\
      """),
  /** Any other unit of a position. Sound files have all its words, so it is only claimed. */
  ANGLE(Field.RA, "deg", ""),
  FRAME(
      Field.RA,
      "ICRS",
      """
      fk 4, b 1950, b 1900, b 1875, b 1855, j 1950, j 1975, epoch 1950, epoch 1900, eq 1950,
      ra 1950, dec 1950, de 1950, coordinates 1950, coords 1950, 1950 coordinates, 1950 coords,
      1950 positions, system 1950, frame 1950, besselian, precessed, jnow, j now, apparent place,
      apparent places, apparent position, apparent positions, apparent coordinates, apparent ra,
      frame apparent, system apparent, cirs, tete, teme, gcrs, altaz, galactic, supergalactic,
      *ecliptic, pixel coordinates, frame gal, system gal, sys gal, polar distance, colatitude,
      co latitude, are offsets, as offsets, dec offsets from the, dec relative to the,
      positions of date, coordinates of date, topocentric apparent, ra in pixels, dec in pixels,
      coordinates are apparent, positions are apparent\
      """),
  EQUINOX(Field.RA, "ICRS", "*equinox*", 2000),
  FLUX_UNIT(
      Field.FLUX,
      "nJy",
      """
      *jy, *jansk*, *mgy, *maggy, *maggies, adu, adus, dn, counts, ct, cts, cps, count rate,
      electron, electrons, e-, e/s, e/sec, photons, erg, ergs, cgs, w m, watt, watts, photfnu,
      photflam, fluxcal, vega, vegamag, instrumental, uncalibrated, not calibrated, be calibrated,
      yet calibrated, before calibration, without calibration, not applied, raw flux, raw fluxes,
      are raw, is raw, convert, be converted, unconverted, not been converted, arbitrar*,
      rescaled, normalized, normalised, image units, detector units, native units, the units,
      relative flux, log flux, log 10, logarithm*, surface brightness, per pixel, a variance,
      inverse variance, in percent, a percentage, fractional, thousands, times 1000, x 1000,
      flux/1000, 1000 njy, not njy, not in njy, in the ab system, boosted, amplified, doubled,
      halved, twofold, tenfold, hundredfold, thousandfold, by ten, of ten, by a hundred,
      by a thousand, by a million, times ten, times 10, times 100, flux x 10, flux x 100,
      relative fluxes, relative aperture, relative photometry, differential photometry,
      comparison star, relative to the reference star, relative to a reference star,
      as luminosity, a luminosity, luminosities, holds the weight, is the weight, is a weight,
      are weights, z\u00e4hlrate*, zaehlrate*, cuentas, conteggi, willk\u00fcrlich*, luptitude*,
      flux in ppm, si units, flux x 1 e, flux in 1 e, flux in 10\
      """),
  MAGNITUDES(Field.FLUX, "nJy", "mag, mags, magnitud*, abmag, stmag, mmag"),
  ZERO_POINT(
      Field.FLUX,
      "nJy",
      """
      *zp, *zpt, zpt*, zpmag*, zpab, zpdiff, zpsci, zpref, zpval*, zpoint*,
      magzp*, *zeropoint*, *zeropt*, *zeropnt*, zero point, zero points, zero pt,
      magzero*, mag zero, fluxmag, flux mag 0, fluxzero, flux zero, photzero\
      """,
      31.4),
  FACTOR(
      Field.FLUX,
      "nJy",
      """
      fluxscal*, flxscal*, flux scale, flux scaling, scale factor, scaled, factor,
      multiply, multiplied, multiplier, divide, divided, units of, fluxconv, conversion,
      photo calib, photocalib*\
      """,
      1),
  TIME(
      Field.MJD,
      "TAI",
      """
      *utc, ut, tt, tdb, tdt, tcb, tcg, gps, gmt, hjd, bjd, hmjd, bmjd, barycent*, heliocent*,
      local time, universal time, terrestrial time, 50000 subtracted, minus 50000, mjd 50000,
      start of exposure, start of the exposure, end of exposure, end of the exposure,
      exposure start, shutter open, shutter opening, shutter close, shutter closing, civil time,
      standard time, summer time, daylight saving, chilean time, chile time, hawaii time,
      hawaiian time, pacific time, mountain time, eastern time, european time, observatory time,
      is jd, actually jd, really jd, reduced jd, reduced julian, truncated julian, rjd, tjd,
      clt, clst, is the start time, exposure begin, at readout\
      """),
  RADIUS_UNIT(
      Field.RADIUS,
      "arcsec",
      """
      arcmin*, arc min, arc minutes, amin, minutes, rad, rads, radian, radians, diameter, diameters\
      """),
  RADIUS_OF_OTHERS(
      Field.RADIUS,
      "arcsec",
      """
      mas, milliarc*, pix, pixel, pixels, pc, kpc, mpc, *parsec*, light years, solar radi*, solrad,
      rsun, r sun, rsol, stellar radi*, earth radi*, jupiter radi*, planet radi*, planetary radi*,
      physical radi*, linear radi*, in km, in au, in solar units, gpc, kly, mly, lightyear*,
      light year, in ly, in lyr, radius ly, radius lyr, radius km, radius au, kilomet*,
      astronomical units, rjup, r jup, rearth, r earth\
      """),
  RADIUS_IN_DEGREES(
      Field.RADIUS, "arcsec", "deg, degs, degree, degrees, \u00b0, degr\u00e9s, grad, grados");

  /** These hold one of the words, and give no quantity of ours another meaning. */
  static final List<String> HARMLESS =
      split(
          """
          njy, nano jy, nanojy, nanojansk*, nano jansk*, e- adu, e adu, electrons adu, electrons per adu, e- per adu, e- dn, e dn, electrons dn, mas yr, h band,
          equinox icrs, zp err, not scaled, galactic plane, galactic bulge, galactic centre,
          galactic center, galactic halo, galactic disk, galactic extinction, galactic novae,
          a luminosity distance, as luminosity distance, is the weight map, is the weight image\
          """);

  /** The quantity, which is safe from this doubt once it is stated. */
  final Field quantity;

  /** The statement of its default. */
  final String usual;

  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  public final List<String> words;

  /**
   * If it is the only number in their text, as in "ZP = 31.4", the words agree with the default.
   */
  final double usualNumber;

  Doubt(Field quantity, String usual, String words) {
    this(quantity, usual, words, Double.NaN);
  }

  Doubt(Field quantity, String usual, String words, double usualNumber) {
    this.quantity = quantity;
    this.usual = usual;
    this.words = split(words);
    this.usualNumber = usualNumber;
  }

  /** Most tables have other columns of magnitudes, degrees or distances, whose titles say so. */
  boolean isUsualInATitle() {
    return this == MAGNITUDES || this == RADIUS_IN_DEGREES || this == RADIUS_OF_OTHERS;
  }

  /** That of the unit of a position, a flux or a time. */
  static Doubt ofUnit(Field quantity) {
    return switch (quantity) {
      case RA -> ANGLE;
      case MJD -> TIME;
      default -> FLUX_UNIT;
    };
  }

  private static List<String> split(String words) {
    return words.isEmpty() ? List.of() : List.of(words.split(",\\s+", -1));
  }
}
