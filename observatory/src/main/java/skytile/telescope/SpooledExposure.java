package skytile.telescope;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import skytile.exposure.Assembly;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.table.ExposureStamp;
import skytile.world.BadInput;

/** The rows of one exposure, as a chain of entries in the {@link Spool}. */
final class SpooledExposure {
  /** One second: the chips of one exposure may be this far apart in time, and two exposures not. */
  static final double SAME_TIME_DAYS = 1.0 / 86_400;

  /** Which chips of its coverage are sent. A resend must choose as the first sending did. */
  enum Limits {
    AS_TODAY,
    /** Release 4 did not find the empty table of every quiet chip. */
    OF_CHIPS_WITH_ROWS,
    /** Version 2 kept those of chips without a table too. */
    AS_IN_VERSION_2,
    /** The coverage came after the exposure was saved. */
    NONE
  }

  /** With the earliest of its rows' times. */
  ExposureStamp stamp;

  final Object key;
  private double latestMjd;
  final NavigableSet<Integer> tables = new TreeSet<>();
  final Spool.Chain rows = new Spool.Chain();
  final List<Spool.Chain> coverage = new ArrayList<>();

  /** Those that list its files. With none, the user has named them. */
  final List<ExposureManifest> manifests = new ArrayList<>();

  /** The id that its tables give, which under a manifest may be none, or too long to keep. */
  long ownId;

  /** The chips that give no limits, since they will not come or may have lost a row. */
  final BitSet uncovered = new BitSet();

  /** The chips that it is sent without, rising. */
  List<Integer> missingChips = List.of();

  /** Those of them that have rows here, which came after it was saved. */
  List<Integer> lateChips = List.of();

  Limits limits = Limits.AS_TODAY;

  /** If it was saved. Under today's time scale, it may have another. */
  Optional<Double> savedMjd = Optional.empty();

  /** What it was saved with, where none of the {@link Limits} gives that. */
  Optional<Coverage> savedCoverage = Optional.empty();

  /** The chips whose outlines are here, and came too late to be in that. */
  List<Integer> lateOutlines = List.of();

  /** Whether it is sent as only some chips, which the cluster joins with the others. */
  boolean isAPart;

  /** Whether that part may have been saved in another way, which a later turn tries. */
  boolean isAGuess;

  /** The survey's own that its rows are read under. */
  List<Column> columns = List.of();

  // These are known once all files are read and checked.
  /** Whether a file's name gives the chip of rows that state none. */
  boolean hasChipsInNames;

  /** Why it may be only a part, where neither a manifest nor the user says that it is whole. */
  Optional<String> doubt = Optional.empty();

  int detections;
  final BitSet chips = new BitSet();
  Optional<String> misfit = Optional.empty();

  /** The chips that have a table, if the rows come as a table for each chip. */
  Optional<BitSet> chipTables = Optional.empty();

  /** The chips that have rows, or a table or a manifest of their own. */
  final BitSet present = new BitSet();

  /** Those of them that have nothing but a manifest's word, which release 5.0 took for quiet. */
  final BitSet withoutTables = new BitSet();

  /** Of its first table. */
  final EarlierReadings earlier;

  SpooledExposure(ExposureStamp stamp, int firstTable) {
    this(stamp, firstTable, EarlierReadings.NONE);
  }

  SpooledExposure(ExposureStamp stamp, int firstTable, EarlierReadings earlier) {
    this.earlier = earlier;
    this.stamp = stamp;
    key = keyOf(stamp);
    latestMjd = stamp.mjd();
    tables.add(firstTable);
  }

  /** What all rows of an exposure have in common: its id, or else its time and band. */
  static Object keyOf(ExposureStamp stamp) {
    return stamp.id() == ExposureStamp.NO_ID ? stamp : Long.valueOf(stamp.id());
  }

  /** Takes in the stamp of another row, unless it cannot be of this exposure. */
  boolean admit(ExposureStamp other, long tablesId) {
    if (tablesId != ExposureStamp.NO_ID && ownId != ExposureStamp.NO_ID && tablesId != ownId) {
      return false;
    }
    ownId = Math.max(ownId, tablesId);
    double latest = Math.max(latestMjd, other.mjd());
    ExposureStamp earliest = other.mjd() < stamp.mjd() ? other : stamp;
    if (other.band() != stamp.band() || latest - earliest.mjd() > SAME_TIME_DAYS) {
      return false;
    }
    stamp = earliest;
    latestMjd = latest;
    return true;
  }

  /**
   * Makes it what it was when it was saved. Its time is that of its earliest chip, which may have
   * come too late.
   */
  void restore(double savedMjd, List<Integer> savedWithout) {
    if (isAt(savedMjd) && (!savedWithout.isEmpty() || !manifests.isEmpty())) {
      stamp = new ExposureStamp(stamp.id(), savedMjd, stamp.band());
    }
    this.savedMjd = Optional.of(savedMjd);
    lateChips = savedWithout.stream().filter(chips::get).toList();
    missingChips = savedWithout;
  }

  /** Moves on to what an earlier release made of its coverage. Returns false if none is left. */
  boolean tryEarlierLimits() {
    if (coverage.isEmpty() || limits == Limits.AS_IN_VERSION_2) {
      return false;
    }
    limits = limits == Limits.AS_TODAY ? Limits.OF_CHIPS_WITH_ROWS : Limits.AS_IN_VERSION_2;
    return true;
  }

  boolean isAt(double mjd) {
    return Math.abs(stamp.mjd() - mjd) < SAME_TIME_DAYS;
  }

  boolean isAtInSomeScale(double savedMjd, List<Integer> savedWithout) {
    return isAt(savedMjd) || Sent.differAsScalesDo(stamp.mjd(), savedMjd, savedWithout);
  }

  /** Whether manifests speak only for some of its chips, or for its coverage. */
  boolean comesByChip() {
    return manifests.stream().anyMatch(manifest -> !manifest.chips().isEmpty());
  }

  boolean mayKeepItsId() {
    return stamp.id() != ExposureStamp.NO_ID && stamp.id() <= Ids.MAX_EXPOSURE;
  }

  /** Those of a camera's chips that it has no word of. */
  BitSet lacking(BitSet camera) {
    BitSet lacking = (BitSet) camera.clone();
    lacking.andNot(present);
    missingChips.forEach(lacking::clear);
    return lacking;
  }

  void checkHasTables() {
    for (ExposureManifest manifest : manifests) {
      List<Integer> bare = manifest.chips().stream().filter(withoutTables::get).toList();
      if (!bare.isEmpty()) {
        throw new BadInput(
            "%s lists no table of chip %s; list a table with no rows for a quiet chip, or add the line 'missing %2$s'"
                .formatted(manifest.file(), Chips.format(bare)));
      }
    }
  }

  /** For a sender whose success says that all of its files are saved. */
  void checkNothingIsLeftOut() {
    List<Integer> late =
        missingChips.stream()
            .filter(
                it ->
                    chips.get(it)
                        || (present.get(it) && !uncovered.get(it) && !withoutTables.get(it)))
            .toList();
    Optional<String> without =
        late.isEmpty() ? lateCoverage() : Optional.of("chip " + Chips.format(late));
    if (without.isPresent()) {
      throw new BadInput(
          "%s was saved without %s, which can never be added. All that could be saved is, so set those files aside"
              .formatted(stamp, without.get()));
    }
  }

  /** Names what it was saved without of the coverage that is here. */
  Optional<String> lateCoverage() {
    if (limits == Limits.NONE) {
      return Optional.of("its coverage");
    }
    return lateOutlines.isEmpty()
        ? Optional.empty()
        : Optional.of("the coverage of chip " + Chips.format(lateOutlines));
  }

  void checkCoverageFits() {
    if (misfit.isPresent()) {
      throw new BadInput(
          "%s: %s. If it leaves out most chips on purpose, add --partial-coverage"
              .formatted(stamp, misfit.get()));
    }
  }

  void add(Spool.Entry entry, Spool spool) {
    Assembly.checkSize(rows.length() + 1, Exposure.MAX_DETECTIONS);
    spool.append(rows, entry);
    tables.add(entry.table());
  }
}
