package skytile.table;

import java.util.Set;
import java.util.regex.Pattern;

/** What the words of a remark are known to say of a column's unit. All are in lower case. */
final class RemarkWords {
  /** They say nothing of a unit, though what follows them may. */
  static final Set<String> PLAIN =
      words(
          """
          : = ( ) [ ] a an the and or is are was were be in as all each both its their this these
          here only also then may can negative note notes description comment comments format unit
          units value values column columns col given listed expressed measured error errors err
          uncertainty uncertainties sigma name names id ids right coordinate coordinates coords
          position positions equatorial decimal sexagesimal icrs fk5 j2000 equinox frame epoch psf
          aperture difference diff forced modified julian date time mid midpoint middle effective
          exposure visit mean average median typical total peak min max minimum maximum ascending
          descending increasing decreasing sorted order ordered select target targets source
          sources object objects star stars field pointing boresight center centre centroid
          central search match matching cone gaia sdss ztf lsst rubin fit low high new too jan feb
          mar apr jun jul aug sep oct nov early late photometry astrometry campaign survey sample
          run season night tonight today data file output pipeline test check checked estimate
          estimated approximate nominal best final preliminary updated rounded observed detected
          detection detections candidate candidates transient transients host galaxy galaxies
          optical positive missing empty blank required optional unknown valid good bad contains
          includes has have must should will it we our my some many no first last next same
          accuracy precision variability simbad ned tns vizier 2mass wise allwise atlas tess usno
          u g r i z y band bands filter et und e not zero null nan still just now do does did been
          being but so that those they them there which what one two three any other others more
          most less very much few every always never often sort row rows line lines image images
          header template model point noise sky background bright faint large small poor odd wrong
          half twice enough original come comes need needs
          ra dec flux radius mjd sortiert float double sign keywords curve how
          cross fine together
          """);

  /** They turn from the column to its origin or its use, which may have any name. */
  static final Set<String> TURNS =
      words(
          """
          , of from for by with at on to near around against between above below over under within
          where range limit limits limited cut threshold catalog catalogue table list calibrated
          calibration measurements recalibrated recomputed refit drifted when if see using via
          after before vs versus because since than about into through during without de du des da di del
          von aus nach par por
          """);

  /** After a turn, these may still bring a unit. */
  static final Set<String> OPENINGS = words("[ in as unit units en em");

  /** The endings of English verbs, adverbs and abstract nouns. */
  static final Pattern PROSE =
      Pattern.compile("[a-z]{3,}(ed|ing|ly|tions?|ments?|ness|able|ible|ous|ities|ity)");

  /** Hours and radians, in the languages in which astronomers most often write. */
  static final String OTHER_ANGLES =
      "hours|hrs|hourangle|heures|horas|stunden|uren|godzinach|radian(s|es|os|ti|t)?|bogenma(ss|\u00df)"
          + "|\u0447\u0430\u0441(\u0430\u0445|\u044b)|\u0440\u0430\u0434\u0438\u0430\u043d\\p{L}*";

  static final String OTHER_FLUXES = "adus?|dn|counts|cts|electrons|photons|ergs?|maggies";
  static final String OTHER_RADII = "arcmin(ute)?s?";
  static final String OTHER_TIMES = "utc|ut1?|tt|tdb|tcb|gps";

  private static final String ARITHMETIC =
      "log(10)?|logarithm(s|ic)?|ln|sqrt|squared|divided|multiplied|(re)?scal(ed|ing)|normali[sz](ed|ation)"
          + "|arbitrary|unconverted|factor|notation|native|encoded|thousand(th)?s|million(th)?s|";

  private static final Pattern OF_AN_ANGLE =
      Pattern.compile(
          ARITHMETIC
              + OTHER_ANGLES
              + "|hour|turns|grads|sidereal|rad|b19[0-9.]+|fk4|(0-)?24h|apparent|ofdate|longitudes?|offsets|swapped|reversed");
  private static final Pattern OF_A_FLUX =
      Pattern.compile(
          ARITHMETIC
              + OTHER_FLUXES
              + "|per|zp|zeropoint|mags?|magnitudes?|ab|vega|inverse|rates?|watts?|instrumental|uncalibrated|relative|fraction(al)?|percent|ppm");
  private static final Pattern OF_A_RADIUS =
      Pattern.compile(
          ARITHMETIC + OTHER_RADII + "|deg(ree)?s?|mas|rad|radians?|pixels|[km]?pc|diameters?");
  private static final Pattern OF_A_TIME =
      Pattern.compile(
          ARITHMETIC
              + OTHER_TIMES
              + "|[bh]?jd|[bh]mjd|(bary|helio)cent.*|local|universal|terrestrial|minus|reduced|truncated|shifted|notmiddle");

  private RemarkWords() {}

  /** The words that put the default unit of this quantity in doubt wherever they stand. */
  static Pattern telltalesOf(Field quantity) {
    return switch (quantity) {
      case RA -> OF_AN_ANGLE;
      case FLUX -> OF_A_FLUX;
      case RADIUS -> OF_A_RADIUS;
      default -> OF_A_TIME;
    };
  }

  static Set<String> words(String all) {
    return Set.of(all.strip().split("\\s+", -1));
  }
}
