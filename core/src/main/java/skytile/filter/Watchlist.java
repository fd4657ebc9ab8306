package skytile.filter;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.function.IntFunction;
import skytile.alert.MatchedAlert.Match;
import skytile.filter.Term.Condition;
import skytile.sky.CoarseCover;
import skytile.sky.Position;
import skytile.sky.Vector;
import skytile.table.Mapping;
import skytile.table.input.WatchlistReader;
import skytile.world.BadInput;

/** Passes alerts whose detection lies within any of some cones. */
public final class Watchlist extends Filter {
  public static final int MAX_POSITIONS = 1_000_000;

  /** Matching slows with the number of rims that pass close to a detection. This bounds it. */
  static final int MAX_SKIES = 100;

  /**
   * Keys nearly double a list's memory. So one with more than this part of the rows that it may
   * have gets none, and is costly.
   */
  private static final double INDEXED_PART = 0.25;

  private static final int SEARCH_STEPS = 16;

  /** With no more cones than this, a tree of the alerts costs more than it saves. */
  private static final int FEW = 8;

  private record Search(BallTree cones, boolean hasKeys) {}

  private final BallTree cones;
  private final Optional<ConeNames> names;

  private Watchlist(
      double[] ra, double[] dec, double[] radius, Optional<ConeNames> names, int maxRows) {
    BallTree tree =
        BallTree.of(
            ra.length,
            row -> Vector.of(Position.wrapRa(ra[row]), dec[row]),
            row -> Vector.chordOf(radius[row]));
    Optional<Keys> keys =
        ra.length <= INDEXED_PART * maxRows ? Cubes.around(tree) : Optional.empty();
    Condition inside = inside(tree, keys, batch -> holding(tree, batch));
    super(
        inside,
        keys.isEmpty(),
        (long) Double.BYTES * tree.nodes().length
            + keys.map(Keys::memoryBytes).orElse(0L)
            + names.map(ConeNames::memoryBytes).orElse(0L));
    this.names = names;
    cones = ((Search) inside.form().operator()).cones; // It may be an equal list's.
  }

  /** For rows that no other list tests, a tree of them costs more than it saves. */
  static Condition insideRowByRow(BallTree tree) {
    return inside(tree, Optional.empty(), batch -> holdingEach(tree, batch));
  }

  private static Condition inside(
      BallTree tree, Optional<Keys> keys, Function<TestedRows, BitSet> test) {
    return Condition.known(
        Form.ofPlace(SEARCH_STEPS, new Search(tree, keys.isPresent())),
        test,
        field -> tree.touches(field.centre(), field.chord()),
        keys.isPresent() ? keys.get() : new Shape.Opaque());
  }

  @Override
  public Map<Object, Long> sharedBytes() {
    return Map.of(condition.form(), memoryBytes() - names.map(ConeNames::memoryBytes).orElse(0L));
  }

  @Override
  List<Screen.Clause> clauses() {
    return clauses(false);
  }

  List<Screen.Clause> clauses(boolean excludes) {
    return cones.nodes().length <= Screen.MOST_BYTES / Double.BYTES
        ? List.of(new Screen.ConesClause(cones.nodes(), excludes, isCostly()))
        : List.of();
  }

  private static BitSet holding(BallTree cones, TestedRows batch) {
    if (batch.hasAllAlerts() && cones.size() > FEW) {
      return cones.holding(Derived.positions(batch.alerts()));
    }
    return holdingEach(cones, batch);
  }

  private static BitSet holdingEach(BallTree cones, TestedRows batch) {
    double[] xyz = Derived.directions(batch.alerts());
    BitSet held = new BitSet(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      int at = 3 * batch.alertRow(row);
      if (cones.holds(xyz[at], xyz[at + 1], xyz[at + 2])) {
        held.set(row);
      }
    }
    return held;
  }

  /** A hash of its rows' cones, which is the same on every machine. */
  public long fingerprint() {
    return fingerprintOf(Arrays.stream(cones.nodes()).mapToLong(Double::doubleToLongBits));
  }

  /** Reads a table whose every row has its radius. */
  public static Watchlist read(byte[] table) {
    return read(table, OptionalDouble.empty(), false);
  }

  /**
   * Reads a table of positions in any format. The default serves the rows that have no radius.
   *
   * @param withMatches whether it is to tell its {@link #matches}, and so keeps the rows' names
   */
  public static Watchlist read(
      byte[] table, OptionalDouble defaultRadiusArcsec, boolean withMatches) {
    return read(table, defaultRadiusArcsec, withMatches, MAX_POSITIONS);
  }

  /** The same, with a lower limit on its rows. */
  public static Watchlist read(
      byte[] table, OptionalDouble defaultRadiusArcsec, boolean withMatches, int maxRows) {
    return read(table, Mapping.NONE, defaultRadiusArcsec, withMatches, maxRows);
  }

  /** The same, with what the user says of its columns and units. */
  public static Watchlist read(
      byte[] table,
      Mapping mapping,
      OptionalDouble defaultRadiusArcsec,
      boolean withMatches,
      int maxRows) {
    ConeNames names = new ConeNames();
    DoubleArrayList ra = new DoubleArrayList();
    DoubleArrayList dec = new DoubleArrayList();
    DoubleArrayList radius = new DoubleArrayList();
    WatchlistReader.read(
        table,
        mapping,
        defaultRadiusArcsec,
        withMatches,
        maxRows,
        (raDeg, decDeg, radiusArcsec, name) -> {
          if (ra.size() == maxRows) {
            throw new BadInput.TooLarge(
                "the table has more than the limit of " + maxRows + " rows");
          }
          WatchlistReader.check(raDeg, decDeg, radiusArcsec);
          ra.add(raDeg);
          dec.add(decDeg);
          radius.add(radiusArcsec);
          names.add(name);
        });
    names.trim();
    double skies =
        radius.doubleStream().map(each -> Math.min(1, Math.pow(Vector.chordOf(each), 2) / 4)).sum();
    if (skies > MAX_SKIES) {
      throw new BadInput.TooLarge(
          "the cones add up to %s times the sky, and the limit is %s. Give radii in arcsec, or send"
                  .formatted((long) Math.ceil(skies), MAX_SKIES)
              + " their union as a region");
    }
    return new Watchlist(
        ra.toDoubleArray(),
        dec.toDoubleArray(),
        radius.toDoubleArray(),
        Optional.of(names).filter(_ -> withMatches),
        maxRows);
  }

  static Watchlist cone(double raDeg, double decDeg, double radiusArcsec) {
    WatchlistReader.check(raDeg, decDeg, radiusArcsec);
    return new Watchlist(
        new double[] {raDeg},
        new double[] {decDeg},
        new double[] {radiusArcsec},
        Optional.empty(),
        MAX_POSITIONS);
  }

  /** How many rows. */
  public int size() {
    return cones.size();
  }

  /**
   * The cones that hold a direction, by row. Each is made when it is read, since they may be all.
   */
  public List<Match> matches(Vector direction) {
    return matches(direction, this::nameOf);
  }

  /** The same without their names, which may be long. */
  public List<Match> namelessMatches(Vector direction) {
    return matches(direction, _ -> Optional.empty());
  }

  private List<Match> matches(Vector direction, IntFunction<Optional<String>> name) {
    return cones.around(
        direction,
        (row, centre) -> new Match(row, name.apply(row), centre.separationArcsec(direction)));
  }

  public Optional<String> nameOf(int row) {
    return names.orElseThrow().of(row);
  }

  /** In UTF-8. */
  public int longestNameBytes() {
    return names.orElseThrow().longestBytes();
  }

  /** Ranges of ids that hold all the cones, and a good deal around them. */
  public long[] cover() {
    CoarseCover cover = new CoarseCover();
    cones.forEachBall(cover::add);
    return cover.ranges();
  }

  @Override
  public Optional<Watchlist> toMatch() {
    return names.map(_ -> this);
  }
}
