package skytile.verify;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import skytile.verify.Weighing.Odds;

/**
 * The rule of recipes 2 to 4 for one exposure. It is written from docs/reference/association.md
 * alone, step by step, and the order of each floating-point operation is part of the rule.
 */
final class OddsRule {
  static final int MAX_CANDIDATES = 8;
  private static final int MAX_PULL = 30;
  private static final double THRONG_DENSITY = 0.1;
  private static final double PILE_UP_DENSITY = 3;
  private static final double HIDDEN_RARITY = 300;
  private static final double ALONE_ARCSEC = 60;

  private record Claim(double odds, ReferenceObject object, int row, boolean asTwin) {}

  private static final Comparator<Claim> HIGHEST_FIRST =
      comparingDouble(Claim::odds)
          .reversed()
          .thenComparingLong(claim -> claim.object.id)
          .thenComparingInt(Claim::row);
  private static final Comparator<Pairing> BY_OBJECT = comparingLong(each -> each.object().id);
  private static final Comparator<Pairing> BY_CHORD =
      comparingDouble(Pairing::chordSquared).thenComparing(BY_OBJECT);

  private final ReferenceCatalog catalog;
  private final SentExposure sent;
  private final Point[] directions;
  private final boolean weighsAge;
  private final double unitArcsec;
  private final double unit;
  private final double reachLimit;
  private final double radiusLimit;
  private final long[] ownIds;
  private final Long2IntOpenHashMap crowds = new Long2IntOpenHashMap();

  /** Each row's, by rising object id. */
  private final List<List<Pairing>> candidates;

  private final ChipFit[] fits;

  /** In the shape of {@link #candidates}. */
  private final Odds[][] odds;

  private final ReferenceObject[] joined;

  OddsRule(
      ReferenceCatalog catalog,
      double radiusArcsec,
      SentExposure sent,
      Point[] directions,
      boolean weighsAge) {
    this.weighsAge = weighsAge;
    this.catalog = catalog;
    this.sent = sent;
    this.directions = directions;
    unitArcsec = radiusArcsec / 2;
    unit = unitArcsec * 1e6;
    reachLimit = Point.chordSquared(3 * unitArcsec);
    radiusLimit = Point.chordSquared(2 * unitArcsec);
    ownIds = sent.rows().mapToLong(row -> Cells.of(sent.ra()[row], sent.dec()[row])).toArray();
    for (long id : ownIds) {
      crowds.addTo(id >> 32, 1);
    }
    candidates = sent.rows().mapToObj(this::findCandidates).toList();
    fits = ChipFit.all(sent, candidates, unit);
    Weighing weighing =
        weighsAge ? new AgeWeighing(sent, candidates, fits, unit) : Weighing.BY_COUNT;
    odds = sent.rows().mapToObj(row -> weigh(row, weighing)).toArray(Odds[][]::new);
    joined = new ReferenceObject[sent.size()];
  }

  ReferenceCatalog.Assignment apply() {
    join();
    placeLeftovers();
    // A row that has no object by now gets one by founding.
    float[] confidences = new float[sent.size()];
    sent.rows().forEach(row -> confidences[row] = confidence(row));
    catalog.foundRest(sent, directions, joined, 0.5 * unitArcsec, this::isTwin);
    Point[] shifts = sent.rows().mapToObj(row -> fit(row).shift()).toArray(Point[]::new);
    return new ReferenceCatalog.Assignment(directions, joined, shifts, confidences);
  }

  /** Step 1. */
  private List<Pairing> findCandidates(int row) {
    List<Pairing> near = new ArrayList<>();
    catalog.around(
        directions[row],
        object -> {
          double chordSquared = directions[row].chordSquared(object.anchor);
          if (chordSquared <= reachLimit) {
            int pull = weighsAge ? Math.min(object.detections, MAX_PULL) : 1;
            near.add(new Pairing(row, directions[row], object, chordSquared, pull));
          }
        });
    if (near.size() > MAX_CANDIDATES) {
      near.sort(BY_CHORD);
      near.subList(MAX_CANDIDATES, near.size()).clear();
    }
    near.sort(BY_OBJECT);
    return List.copyOf(near);
  }

  /** Step 4. */
  private Odds[] weigh(int row, Weighing weighing) {
    return candidates.get(row).stream()
        .map(each -> each.gap(fit(row).shift(), unit))
        .map(gap -> weighing.of(row, gap, fit(row).variance(), newSourceDensity(row)))
        .toArray(Odds[]::new);
  }

  /** Step 5. */
  private void join() {
    double twinLimit = Point.chordSquared(0.5 * unitArcsec);
    IdentityHashMap<ReferenceObject, Point> takers = new IdentityHashMap<>(sent.size());
    for (Claim claim : claims()) {
      if (joined[claim.row] == null) {
        Point taker = takers.putIfAbsent(claim.object, directions[claim.row]);
        if (taker == null
            || (claim.asTwin && directions[claim.row].chordSquared(taker) < twinLimit)) {
          joined[claim.row] = claim.object;
        }
      }
    }
  }

  private List<Claim> claims() {
    return sent.rows()
        .boxed()
        .<Claim>mapMulti(
            (row, out) -> {
              for (int i = 0; i < odds[row].length; i++) {
                ReferenceObject object = candidates.get(row).get(i).object();
                out.accept(new Claim(odds[row][i].plain(), object, row, false));
                out.accept(new Claim(odds[row][i].asTwin(), object, row, true));
              }
            })
        .filter(claim -> claim.odds > 1)
        .sorted(HIGHEST_FIRST)
        .toList();
  }

  /** Step 6. */
  private void placeLeftovers() {
    Neighbourhood all = new Neighbourhood(ALONE_ARCSEC);
    Arrays.stream(directions).forEach(all::add);
    sent.rows().filter(row -> joined[row] == null).forEach(row -> placeLeftover(row, all));
  }

  /** A cell of order 13 is under 60 arcsec across, so the crowd spares pile-ups the search. */
  private boolean isAlone(int row, Neighbourhood all) {
    if (crowd(row) > 1) {
      return false;
    }
    double limit = Point.chordSquared(ALONE_ARCSEC);
    int[] near = {0};
    all.around(
        directions[row],
        other -> near[0] += directions[row].chordSquared(directions[other]) < limit ? 1 : 0);
    return near[0] == 1;
  }

  private void placeLeftover(int row, Neighbourhood all) {
    List<Pairing> near = candidates.get(row);
    if (near.isEmpty()) {
      return;
    }
    Pairing.Gap nearest = Pairing.nearest(near, fit(row).shift(), unit);
    double farthest = Pairing.farthest(near);
    if (near.size() == 1
        && (odds[row][0].plain() > 0 || farthest <= radiusLimit)
        && isAlone(row, all)) {
      joined[row] = nearest.object();
      return;
    }
    catalog.around(
        directions[row],
        object -> {
          if (object.id == ownIds[row]) {
            joined[row] = object;
          }
        });
    boolean isTight = weighsAge && newSourceDensity(row) <= THRONG_DENSITY;
    double fullLimit = isTight ? Point.chordSquared(unitArcsec) : radiusLimit;
    if (joined[row] == null && near.size() == MAX_CANDIDATES && farthest <= fullLimit) {
      joined[row] = nearest.object();
    }
  }

  /** Step 7. */
  private boolean isTwin(int row, int founder, double chordSquared) {
    double unitsPerRadian = ReferenceObject.MICROARCSEC / unit;
    double distanceSquared = chordSquared * unitsPerRadian * unitsPerRadian;
    double density = newSourceDensity(row);
    double variance = fit(row).variance() + fit(founder).variance();
    return distanceSquared < 0.1 * 0.1
        || Weighing.studentT(distanceSquared, variance) / density > Weighing.TWIN_RARITY
        || density > PILE_UP_DENSITY;
  }

  /** Step 8. */
  private float confidence(int row) {
    double all = 1;
    double hidden = 0;
    double chosen = joined[row] == null ? 1 : 0;
    for (int i = 0; i < odds[row].length; i++) {
      all += odds[row][i].plain();
      if (candidates.get(row).get(i).object() == joined[row]) {
        chosen = odds[row][i].plain();
        hidden = odds[row][i].atCentroid() / HIDDEN_RARITY;
      }
    }
    return (float) Math.rint(255 * (chosen / (all + hidden))) / 255f;
  }

  private ChipFit fit(int row) {
    return fits[sent.chip(row)];
  }

  private int crowd(int row) {
    return crowds.get(ownIds[row] >> 32);
  }

  private double newSourceDensity(int row) {
    return 0.002 + 3.0 * (crowd(row) - 1) * unitArcsec * unitArcsec / 664;
  }
}
