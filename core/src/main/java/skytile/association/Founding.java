package skytile.association;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Strongest first, each detection that joined no object joins its nearest twin that has founded one
 * (ties: lower alert id), or founds one.
 *
 * <p>Nothing is sorted by strength. A detection looks for its nearest stronger twin that is a
 * founder or may yet become one, and in the second case that twin is settled first. Strength rises
 * along such a chain, so it ends. Outcomes never change, so threads share them with no locks, each
 * through an instance of its own, and get the same result in any order.
 */
final class Founding extends NearestSearch {
  private static final int OPEN = -1;

  private final Detections detections;
  private final Odds odds;
  private final int[] joined;

  /** Each detection's founder plus one, so that all start {@link #OPEN}. */
  private final AtomicIntegerArray founders;

  private final double limit;
  private final IntArrayList waiting = new IntArrayList();
  private int seeker;
  private int twin;

  Founding(
      Detections detections, Odds odds, Scale scale, int[] joined, AtomicIntegerArray founders) {
    super(detections.index());
    this.detections = detections;
    this.odds = odds;
    this.joined = joined;
    this.founders = founders;
    // Twins are strictly closer than their limit, and a search includes its own.
    this.limit = Math.nextDown(scale.chordSquared(Scale.TWIN));
  }

  /** The detection that founds this one's object, which may be itself. */
  int founderOf(int detection) {
    waiting.push(detection);
    while (!waiting.isEmpty()) {
      seeker = waiting.topInt();
      if (outcome(seeker) != OPEN) {
        waiting.popInt();
        continue;
      }
      twin = seeker;
      search(detections.cell(seeker), limit);
      if (twin == seeker || outcome(twin) == twin) {
        founders.setRelease(seeker, twin + 1);
      } else {
        waiting.push(twin);
      }
    }
    return outcome(detection);
  }

  static boolean hasFounded(AtomicIntegerArray founders, int detection) {
    return founders.getPlain(detection) == detection + 1;
  }

  @Override
  double visit(int other, double best) {
    double distance = detections.chordSquared(seeker, detections.vector(other));
    boolean isNearer =
        distance < best
            || (distance == best
                && (twin == seeker || detections.row(other) < detections.row(twin)));
    if (!isNearer || !mayFound(other) || !odds.isTwin(seeker, other, distance)) {
      return best;
    }
    twin = other;
    return distance;
  }

  private boolean mayFound(int other) {
    int outcome = outcome(other);
    return joined[other] == Joining.NONE
        && (outcome == OPEN || outcome == other)
        && detections.outranks(other, seeker);
  }

  private int outcome(int detection) {
    return founders.get(detection) - 1;
  }
}
