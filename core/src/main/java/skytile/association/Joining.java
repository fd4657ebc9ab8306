package skytile.association;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Detections join known objects, best claim first (ties: lower object id, then lower alert id).
 *
 * <p>A pair makes two claims, each of which counts only above 1: its odds, to take the object if
 * that is free, and {@linkplain Odds#ofTwin those of a twin}, to share it with a taker that is a
 * twin. A claim that is the best of both its detection and its object succeeds, whatever else
 * happens. Most are, so only the other detections' claims are sorted.
 */
final class Joining {
  static final int NONE = -1;

  private final Detections detections;
  private final Catalog known;
  private final Candidates candidates;
  private final Odds odds;
  private final double twinChordSquared;
  private final double radiusChordSquared;
  private final int[] joined;

  private Joining(PairedRows paired, Odds odds) {
    Scale scale = paired.scale();
    this.detections = paired.detections();
    this.known = paired.known();
    this.candidates = paired.candidates();
    this.odds = odds;
    this.twinChordSquared = scale.chordSquared(Scale.TWIN);
    this.radiusChordSquared = scale.chordSquared(Scale.RADIUS);
    this.joined = new int[detections.size()];
  }

  /** Each detection's object, by its place among the known ones, or {@link #NONE}. */
  static int[] of(PairedRows paired, Odds odds) {
    Joining joining = new Joining(paired, odds);
    joining.settleClaims();
    Chunks.forEach(
        joining.joined.length,
        (_, from, to) -> {
          for (int detection = from; detection < to; detection++) {
            if (joining.joined[detection] == NONE) {
              joining.joined[detection] = joining.objectOfLeftover(detection);
            }
          }
        });
    return joining.joined;
  }

  private void settleClaims() {
    // For each object, its best claim's pair plus one, and then that claim's row.
    AtomicLongArray bestClaims = new AtomicLongArray(known.size());
    Chunks.forEach(joined.length, (_, from, to) -> findBestClaims(from, to, bestClaims));
    int[] takersPlusOne = new int[known.size()];
    long[][] rankParts = new long[Chunks.count(joined.length)][];
    long[][] claimParts = new long[rankParts.length][];
    Chunks.forEach(
        joined.length,
        (chunk, from, to) -> {
          LongArrayList ranks = new LongArrayList();
          LongArrayList claims = new LongArrayList();
          for (int detection = from; detection < to; detection++) {
            int pair = bestPair(detection);
            if (pair != NONE && pairOf(bestClaims.getPlain(candidates.object(pair))) == pair) {
              joined[detection] = candidates.object(pair);
              takersPlusOne[joined[detection]] = detection + 1;
            } else {
              joined[detection] = NONE;
              addClaims(detection, ranks, claims);
            }
          }
          rankParts[chunk] = ranks.toLongArray();
          claimParts[chunk] = claims.toLongArray();
        });
    long[] claims = Chunks.join(claimParts);
    LongArrays.parallelRadixSort(Chunks.join(rankParts), claims);
    Int2IntOpenHashMap ofRow = new Int2IntOpenHashMap();
    for (int detection = 0; detection < joined.length; detection++) {
      if (joined[detection] == NONE && candidates.any(detection)) {
        ofRow.put(detections.row(detection), detection);
      }
    }
    for (long claim : claims) {
      int object = (int) (claim >>> Integer.SIZE);
      int detection = ofRow.get((int) claim >>> 1);
      if (joined[detection] != NONE) {
        continue;
      }
      int taker = takersPlusOne[object] - 1;
      if (taker == NONE) {
        takersPlusOne[object] = detection + 1;
        joined[detection] = object;
      } else if ((claim & 1) == 1
          && detections.chordSquared(detection, detections.vector(taker)) < twinChordSquared) {
        joined[detection] = object;
      }
    }
  }

  private void findBestClaims(int from, int to, AtomicLongArray bestClaims) {
    for (int detection = from; detection < to; detection++) {
      for (int pair = candidates.start(detection); pair < candidates.end(detection); pair++) {
        if (odds.of(pair) > 1) {
          long claim = (pair + 1L) << Integer.SIZE | detections.row(detection);
          long best = bestClaims.getPlain(candidates.object(pair));
          while (isBetter(claim, best)
              && !bestClaims.compareAndSet(candidates.object(pair), best, claim)) {
            best = bestClaims.get(candidates.object(pair));
          }
        }
      }
    }
  }

  private boolean isBetter(long claim, long other) {
    if (other == 0) {
      return true;
    }
    double own = odds.of(pairOf(claim));
    double others = odds.of(pairOf(other));
    return own > others || (own == others && (int) claim < (int) other);
  }

  private static int pairOf(long claim) {
    return (int) (claim >>> Integer.SIZE) - 1;
  }

  private int bestPair(int detection) {
    int best = NONE;
    double bestOdds = 1;
    for (int pair = candidates.start(detection); pair < candidates.end(detection); pair++) {
      if (odds.of(pair) > bestOdds) {
        best = pair;
        bestOdds = odds.of(pair);
      }
    }
    return best;
  }

  /** A claim is its object, its row, and a bit that says whether it is a twin's. */
  private void addClaims(int detection, LongArrayList ranks, LongArrayList claims) {
    for (int pair = candidates.start(detection); pair < candidates.end(detection); pair++) {
      for (int asTwin = 0; asTwin <= 1 && odds.of(pair) > 1; asTwin++) {
        double strength = asTwin == 1 ? odds.ofTwin(detection, pair) : odds.of(pair);
        if (strength > 1) {
          ranks.add(-Double.doubleToRawLongBits(strength));
          claims.add(
              (long) candidates.object(pair) << Integer.SIZE
                  | (long) detections.row(detection) << 1
                  | asTwin);
        }
      }
    }
  }

  private int objectOfLeftover(int detection) {
    int pair = candidates.start(detection);
    if (candidates.end(detection) == pair + 1
        && (odds.of(pair) > 0 || candidates.anchoredWithin(detection, radiusChordSquared) == 1)
        && detections.crowd(detection) == 1 // a crowd's cell is under an arcminute across
        && Solitude.isAlone(detections, detection)) {
      return candidates.object(pair);
    }
    // It cannot found an object whose id is taken.
    int sameId = candidates.withOwnId(detection);
    if (sameId >= 0) {
      return sameId;
    }
    // No image resolves sources this dense, so a full place founds no more objects.
    return odds.isFull(detection) ? candidates.object(odds.nearestPair(detection)) : NONE;
  }
}
