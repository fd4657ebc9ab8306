package skytile.telescope;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import skytile.exposure.Assembly;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.table.ExposureStamp;
import skytile.world.BadInput;

/** The rows of one exposure, as a chain of entries in the {@link Spool}. */
final class SpooledExposure {
  /** One second: the chips of one exposure may be this far apart in time, and two exposures not. */
  static final double SAME_TIME_DAYS = 1.0 / 86_400;

  /** With the earliest of its rows' times. */
  ExposureStamp stamp;

  private double latestMjd;
  final NavigableSet<Integer> tables = new TreeSet<>();
  final Spool.Chain rows = new Spool.Chain();
  final List<Spool.Chain> coverage = new ArrayList<>();
  final List<Path> coverageFiles = new ArrayList<>();

  /** The chips that are marked as missing, or may have lost a row. */
  final BitSet uncovered = new BitSet();

  /** Those that are marked as missing by a file of any name. */
  final BitSet marked = new BitSet();

  /** The chips that it goes without, since they were too late. */
  List<Integer> missingChips = List.of();

  /** The survey's own that its rows are read under. */
  List<Column> columns = List.of();

  // These are known once all files are read and checked.
  boolean spansFiles;
  int detections;
  final BitSet chips = new BitSet();
  Optional<String> misfit = Optional.empty();

  /** The chips whose coverage is sent, and so gives limits. */
  final BitSet limiting = new BitSet();

  /** The chips that have a table, if the rows come as a table for each chip. */
  Optional<BitSet> chipTables = Optional.empty();

  Optional<BitSet> chipTablesInVersion4 = Optional.empty();

  /** Of its first table. */
  final EarlierReadings earlier;

  SpooledExposure(ExposureStamp stamp, int firstTable) {
    this(stamp, firstTable, EarlierReadings.NONE);
  }

  SpooledExposure(ExposureStamp stamp, int firstTable, EarlierReadings earlier) {
    this.earlier = earlier;
    this.stamp = stamp;
    latestMjd = stamp.mjd();
    tables.add(firstTable);
  }

  /** What all rows of an exposure have in common: its id, or else its time and band. */
  static Object keyOf(ExposureStamp stamp) {
    return stamp.id() == ExposureStamp.NO_ID ? stamp : Long.valueOf(stamp.id());
  }

  /** Takes in the stamp of another row, unless it cannot be of this exposure. */
  boolean admit(ExposureStamp other) {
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
   * Gives it the limits that releases up to 4.0 saved, which knew of fewer marks and of no folder
   * for each chip. Returns whether that is a change.
   */
  boolean revertToVersion4() {
    boolean differs = !chipTables.equals(chipTablesInVersion4) || !marked.isEmpty();
    marked.clear();
    chipTables = chipTablesInVersion4;
    return differs;
  }

  boolean mayKeepItsId() {
    return stamp.id() != ExposureStamp.NO_ID && stamp.id() <= Ids.MAX_EXPOSURE;
  }

  boolean isOfTheSameVisit(ExposureStamp other) {
    return stamp.id() == other.id()
        && stamp.band() == other.band()
        && Math.abs(stamp.mjd() - other.mjd()) < SAME_TIME_DAYS;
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
