package skytile.association;

import java.util.Arrays;
import java.util.function.IntConsumer;
import skytile.sky.Vector;

/**
 * The pairs of a detection and an object that it might join: those anchored within {@link
 * Scale#REACH} of it, or the {@link #MOST} nearest of them (ties: lower id). That bound keeps a
 * pile-up's time and memory in proportion to its detections. A detection's pairs are numbered
 * together, by rising object id.
 */
final class Candidates {
  static final int MOST = 8;

  private static final double MOST_PULL = 30;

  private final Detections detections;
  private final Catalog known;
  private final Scale scale;
  private final Rule rule;
  private final int[] starts;
  private final int[] objects;
  private final byte[] oneOffs;

  Candidates(Detections detections, Catalog known, Scale scale, Rule rule) {
    this.rule = rule;
    this.detections = detections;
    this.known = known;
    this.scale = scale;
    int size = detections.size();
    starts = new int[size + 1];
    oneOffs = new byte[size];
    int[][] parts = new int[Chunks.count(size)][];
    Chunks.forEach(size, (chunk, from, to) -> parts[chunk] = find(from, to));
    for (int detection = 0; detection < size; detection++) {
      starts[detection + 1] += starts[detection];
    }
    objects = new int[starts[size]];
    Chunks.forEach(
        size,
        (chunk, from, _) ->
            System.arraycopy(parts[chunk], 0, objects, starts[from], parts[chunk].length));
  }

  /**
   * Gives these detections' objects, and notes how many each has. It first lists those in a square
   * about each, by their ids alone, and then measures them all.
   */
  private int[] find(int from, int to) {
    double reach = scale.chordSquared(Scale.REACH);
    Shortlist shortlist = new Shortlist(reach, to - from);
    for (int detection = from; detection < to; detection++) {
      starts[detection + 1] = shortlist.add(detection);
    }
    int[] listed = shortlist.listed;
    known.prefetch(listed, 0, shortlist.size);
    int kept = 0;
    for (int detection = from, at = 0; detection < to; detection++) {
      int first = kept;
      for (int end = at + starts[detection + 1]; at < end; at++) {
        listed[kept] = listed[at];
        kept += detections.chordSquared(detection, known.visit(listed[at])) <= reach ? 1 : 0;
      }
      starts[detection + 1] = kept - first;
      oneOffs[detection] = rule == Rule.BY_AGE ? countOneOffs(listed, first, kept) : 0;
    }
    return Arrays.copyOf(listed, kept);
  }

  private byte countOneOffs(int[] some, int from, int to) {
    int count = 0;
    for (int at = from; at < to; at++) {
      count += known.count(some[at]) == 1 ? 1 : 0;
    }
    return (byte) (count > 0 && count == to - from ? count - 1 : count);
  }

  /** Call it before reading the pairs of these detections. */
  void prefetch(int from, int to) {
    known.prefetch(objects, starts[from], starts[to]);
  }

  int pairs() {
    return objects.length;
  }

  int start(int detection) {
    return starts[detection];
  }

  int end(int detection) {
    return starts[detection + 1];
  }

  boolean any(int detection) {
    return end(detection) > start(detection);
  }

  /** The pair's object, by its place among the known ones. */
  int object(int pair) {
    return objects[pair];
  }

  /**
   * The object whose id the detection would found, or a negative number. That is anchored so near
   * that it is a candidate, unless the list is full.
   */
  int withOwnId(int detection) {
    long id = detections.ownId(detection);
    if (end(detection) - start(detection) == MOST) {
      return Arrays.binarySearch(known.ids(), id);
    }
    for (int pair = start(detection); pair < end(detection); pair++) {
      if (known.ids()[objects[pair]] == id) {
        return objects[pair];
      }
    }
    return -1;
  }

  double count(int pair) {
    return known.count(objects[pair]);
  }

  long lastExposure(int pair) {
    return known.lastExposure(objects[pair]);
  }

  /** Its candidates with one detection. If all are such, one may be its own, and is left out. */
  int oneOffs(int detection) {
    return oneOffs[detection];
  }

  /** Of its one-off with the highest id, which it must have. */
  long exposureOfLastOneOff(int detection) {
    int pair = end(detection) - 1;
    while (count(pair) != 1) {
      pair--;
    }
    return lastExposure(pair);
  }

  /** The square units about a detection in which every anchor is that of a candidate. */
  double area(int detection) {
    if (end(detection) - start(detection) < MOST) {
      return Math.PI * (Scale.REACH * Scale.REACH);
    }
    double furthest = 0;
    for (int pair = start(detection); pair < end(detection); pair++) {
      furthest =
          Math.max(furthest, detections.chordSquared(detection, known.anchor(objects[pair])));
    }
    return Math.PI * scale.lengthSquared(furthest);
  }

  /** How much the centroid's own error widens the variance of a gap. */
  double widening(int pair) {
    return 1 + 1 / count(pair);
  }

  /** How many of a detection's candidates are anchored within this of it. */
  int anchoredWithin(int detection, double chordSquared) {
    int count = 0;
    for (int pair = start(detection); pair < end(detection); pair++) {
      count +=
          detections.chordSquared(detection, known.anchor(objects[pair])) <= chordSquared ? 1 : 0;
    }
    return count;
  }

  /**
   * From an object's centroid to a detection, in the anchor's plane and in units of length. It
   * holds the last pair that it measured, so each chunk of work makes its own.
   */
  final class Gap {
    private final double unit = scale.unitMicroarcsec();
    private int object;
    private double east;
    private double north;

    /** Measures a pair, and gives the gap's square. */
    double measure(int detection, int pair, Vector shift) {
      object = objects[pair];
      AnchorPlane plane = AnchorPlane.at(known.anchor(object));
      Vector direction = detections.vector(detection);
      east = AnchorPlane.offset(plane.east(), direction, shift) / unit - known.centroidEast(object);
      north =
          AnchorPlane.offset(plane.north(), direction, shift) / unit - known.centroidNorth(object);
      return squared();
    }

    /**
     * Measures the pair with the least gap for its {@link #pull} (ties: lower object id). The
     * detection must have one.
     */
    int measureNearest(int detection, Vector shift) {
      int best = start(detection);
      if (end(detection) == best + 1) {
        var _ = measure(detection, best, shift);
        return best;
      }
      double least = Double.POSITIVE_INFINITY;
      double bestEast = 0;
      double bestNorth = 0;
      for (int pair = best; pair < end(detection); pair++) {
        double distance = measure(detection, pair, shift) / pull(pair);
        if (distance < least) {
          least = distance;
          best = pair;
          bestEast = east;
          bestNorth = north;
        }
      }
      object = objects[best];
      east = bestEast;
      north = bestNorth;
      return best;
    }

    /** In an old field some junk is always near, and must not hide that a chip is off. */
    private double pull(int pair) {
      return rule == Rule.BY_AGE ? Math.min(count(pair), MOST_PULL) : 1;
    }

    /** How far the centroid is from the anchor. */
    double driftSquared() {
      double toEast = known.centroidEast(object);
      double toNorth = known.centroidNorth(object);
      return toEast * toEast + toNorth * toNorth;
    }

    double squared() {
      return east * east + north * north;
    }

    /** From where a steady mover would be by now: twice as far from its anchor as its centroid. */
    double aheadSquared() {
      double aheadEast = east - known.centroidEast(object);
      double aheadNorth = north - known.centroidNorth(object);
      return aheadEast * aheadEast + aheadNorth * aheadNorth;
    }

    /** Along the axes of the sky's own frame. */
    Vector onTheSky() {
      AnchorPlane plane = AnchorPlane.at(known.anchor(object));
      Vector toEast = plane.east();
      Vector toNorth = plane.north();
      return new Vector(
          east * toEast.x() + north * toNorth.x(),
          east * toEast.y() + north * toNorth.y(),
          north * toNorth.z());
    }
  }

  /** Lists for each detection at most {@link #MOST} objects, among which are its candidates. */
  private final class Shortlist extends NearestSearch {
    private final double reach;
    private final NearestFew nearestFew;
    private final int[] listed;
    private int size;
    private int first;
    private boolean isCrowded;

    Shortlist(double reach, int detections) {
      super(known.index());
      this.reach = reach;
      nearestFew = new NearestFew(reach);
      listed = new int[MOST * detections];
    }

    /** Lists them by rising id, and gives their number. */
    int add(int detection) {
      first = size;
      isCrowded = false;
      search(detections.cell(detection), reach);
      if (isCrowded) {
        size = first;
        nearestFew.forEach(detection, object -> visit(object, reach));
      }
      return size - first;
    }

    @Override
    double visit(int object, double limit) {
      int at = size;
      while (at > first && listed[at - 1] > object) {
        at--;
      }
      // The squares about a face's corner overlap, so an object can come twice.
      if (at > first && listed[at - 1] == object) {
        return limit;
      }
      if (size - first == MOST) {
        isCrowded = true;
        return 0;
      }
      for (int later = size++; later > at; later--) {
        listed[later] = listed[later - 1];
      }
      listed[at] = object;
      return limit;
    }
  }

  /** Keeps the nearest anchors so far in order, and narrows the search once it has enough. */
  private final class NearestFew extends NearestSearch {
    private final double reach;
    private final int[] nearest = new int[MOST];
    private final double[] distances = new double[MOST];
    private int seeker;
    private int count;

    NearestFew(double reach) {
      super(known.index());
      this.reach = reach;
    }

    void forEach(int detection, IntConsumer action) {
      seeker = detection;
      count = 0;
      search(detections.cell(detection), reach);
      Arrays.stream(nearest, 0, count).forEach(action);
    }

    @Override
    double visit(int anchor, double limit) {
      double distance = detections.chordSquared(seeker, known.visit(anchor));
      int at = count;
      while (at > 0
          && (distance < distances[at - 1]
              || (distance == distances[at - 1] && anchor < nearest[at - 1]))) {
        at--;
      }
      if (distance > limit || at == MOST || (at > 0 && nearest[at - 1] == anchor)) {
        return limit;
      }
      count = Math.min(MOST, count + 1);
      for (int later = count - 1; later > at; later--) {
        nearest[later] = nearest[later - 1];
        distances[later] = distances[later - 1];
      }
      nearest[at] = anchor;
      distances[at] = distance;
      return count == MOST ? distances[MOST - 1] : limit;
    }
  }
}
