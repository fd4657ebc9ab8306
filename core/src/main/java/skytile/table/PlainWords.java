package skytile.table;

import java.util.Set;
import java.util.stream.Stream;

/**
 * The words that may stand beside the name of a column whose unit is not stated. They say where
 * values come from, and how good they are. None scales, shifts or redefines one, so a word that is
 * missing here costs a refusal, and never a wrong value. All are in lower case.
 */
final class PlainWords {
  private static final Set<String> BEFORE_A_UNIT = setOf("in is are as en per");

  private static final Set<String> BEFORE_A_NUMBER =
      setOf(
          """
          chip chips ccd detector night field visit exposure exposures run version release column
          col table row line tile sector epoch mjd ra dec on for below above between and to until since
          than < > + = range jan feb mar apr may jun jul aug sep oct nov\
          """);

  /** Endings are taken off before a word is looked up. */
  private static final Set<String> ALL =
      setOf(
          """
          a an the and or but of in on at to for from with without by via per as is are was were be
          been has have had not no all any each every some both this that these those it its their
          our only also still may can could do does did where when which if then so than see please
          after before between above below near around within against into up out here there more
          most less very one two three first last next new old same other own again et und y
          aus nach par por de la le los el der die das von
          column field row line table file list catalog catalogue header data dataset value entry
          name id number flag chip ccd detector band filter exposure visit night image frame tile
          source detection object star galaxy transient target candidate host asteroid variable
          supernova supernovae nova novae alert event sample survey camera telescope pipeline
          software release version run test example output result format double float int integer
          string label measurement photometry astrometry position coordinate centroid center centre
          right ascension declination equatorial celestial time date mid midpoint middle modified
          julian observation err error uncertainty sigma snr statistical poisson noise floor shape
          psf aperture point model fit gaussian forced difference diff imaging subtraction template
          science reference background sky extinction galactic bulge plane calibration solution
          astrometric photometric optimal light curve vs versus order range limit outlier duplicate
          fake pixel mask gain seeing decimal paper circular email description summary note comment
          history doc meta todo info physical unit type class quality score real bogus priority
          u g r i z e s n nan null na empty blank missing zero negative positive unmeasured bad good
          poor odd rough unreliable reliable spurious high low bright faint brightest southern
          northern identical unchanged unchecked preliminary final nightly daily synthetic mock best
          known probably monotonically enough mean go come look need agree cover include contain
          hold give given list show take taken copy retrieve measure estimate underestimate compute
          derive extract detect observe match cross sort group select remove drop
          clip edit check update improve report simulate inject generate
          produce create write written made make use provide base publish save store export merge
          keep kept set leave left saturate fade increase round correct calibrate deredden
          subtract propagate proper motion refer courtesy wrap follow
          too today tonight yesterday now already just always never often usual usually well about
          approximate original discovery nucleus member visible hand manually automatically radius
          five six al mail campaign python script code query select search find found process reduce
          reduction analysis recover obtain determine perform accurate precise precision accuracy
          valid invalid available unknown optional required finite individual single simple plain
          total integrated peak kron auto main primary wide deep optical instrument observatory site
          part chunk batch dump extension section content following cut significance significant
          moving fast slow static cluster nearby ok fine trust trustworthy verify review confirm fix
          we you i they should will must might while because since during over across both either
          refit done ready complete incomplete partial empty absent present measured tie tied anchor
          word actually method algorithm procedure technique mode option parameter setting config
          provisional noisy sound wrong suspect doubtful uncertain dubious tentative robust
          stable consistent constant equal unique independent correlated biased overestimate exact
          vet validate inspect deblend blend refine calculate record dummy random
          artificial public private proprietary confidential mandatory nullable signed numeric
          elliptical annulus region area footprint hemisphere
          spread function profile likelihood maximum least optimize optimise window barycenter
          barycentre moment isophotal adaptive formal modelling modeling convolve convolution kernel
          stack coadd local estimator covariance
          exclude neighbour neighbor pair case effective current actual true standard
          njy nanojansky nanojy nano jansky jy deg degree icrs tai ab system\
          """);

  private PlainWords() {}

  static boolean has(String word) {
    return isListed(word) || (word.startsWith("re") && isListed(word.substring(2)));
  }

  private static boolean isListed(String word) {
    return Stream.of("$", "s$", "es$", "d$", "ed$", "ing$")
            .anyMatch(ending -> ALL.contains(word.replaceFirst(ending, "")))
        || ALL.contains(word.replaceFirst("ie[sd]$", "y"))
        || ALL.contains(word.replaceFirst("ing$", "e"))
        || ALL.contains(word.replaceFirst("(.)\\1(ed|ing)$", "$1"));
  }

  /** After these, not even a proper name is plain. */
  static boolean bringsAUnit(String word) {
    return BEFORE_A_UNIT.contains(word);
  }

  /** A capital does not make a name of one. */
  static boolean isAVerb(String word) {
    return word.endsWith("ed");
  }

  static boolean takesANumber(String word) {
    return BEFORE_A_NUMBER.contains(word);
  }

  private static Set<String> setOf(String words) {
    return Set.copyOf(Stream.of(words.split("\\s+", -1)).toList());
  }
}
