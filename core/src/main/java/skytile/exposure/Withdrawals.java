package skytile.exposure;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import skytile.sky.Cone;
import skytile.sky.Vector;
import skytile.world.Bisection;
import skytile.world.Invariants;

/**
 * The chips of exposures that a survey has withdrawn. Each withdrawal holds from some later
 * exposure on, so one set serves the alerts of any exposure. Safe on any thread.
 */
public final class Withdrawals {
  /**
   * Some chips of one exposure.
   *
   * @param since the first exposure whose alerts leave them out
   * @param reach holds the anchor of every object that the exposure detected
   */
  public record Withdrawal(long exposureId, BitSet chips, long since, Cone reach) {
    public Withdrawal {
      Invariants.check(since > exposureId, "a withdrawal changes only later exposures' alerts");
    }

    /** Of an exposure that may have been anywhere. */
    public Withdrawal(long exposureId, BitSet chips, long since) {
      this(exposureId, chips, since, new Cone(Vector.of(0, 0), Cone.WHOLE_SKY_ARCSEC));
    }
  }

  public static final Withdrawals NONE = new Withdrawals(List.of());

  /** No detection is over 1.5 match radii from its anchor, which is 15 arcsec at most. */
  private static final double ANCHOR_MARGIN_ARCSEC = 120;

  private final Long2ObjectMap<List<Withdrawal>> byExposure = new Long2ObjectOpenHashMap<>();
  private final List<Withdrawal> bySince;

  /** A bit for each hash of an exposure's id. Every row of every walk is tested against it. */
  private final long[] sieve;

  public Withdrawals(Collection<Withdrawal> all) {
    sieve = new long[HashCommon.nextPowerOfTwo(4 * all.size() + 1)];
    bySince = all.stream().sorted(Comparator.comparingLong(Withdrawal::since)).toList();
    for (Withdrawal each : bySince) {
      byExposure.computeIfAbsent(each.exposureId(), _ -> new ArrayList<>()).add(each);
      int hash = hash(each.exposureId());
      sieve[(hash >>> 6) & (sieve.length - 1)] |= 1L << hash;
    }
  }

  private static int hash(long exposureId) {
    return (int) ((exposureId * 0x9e3779b97f4a7c15L) >>> Integer.SIZE);
  }

  /** Those among some riders. */
  public static Withdrawals of(List<Rider.Carried> riders) {
    List<Withdrawal> all = new ArrayList<>();
    for (Rider.Carried carried : riders) {
      if (carried.rider() instanceof Rider.Withdrawal order) {
        BitSet chips = Chips.setOf(order.chips());
        if (chips.isEmpty()) {
          chips.set(0, Ids.MAX_CHIP + 1);
        }
        Footprint seen = order.footprint();
        Cone reach = new Cone(seen.cone().centre(), seen.radiusDeg() * 3600 + ANCHOR_MARGIN_ARCSEC);
        all.add(new Withdrawal(order.exposureId(), chips, carried.exposureId(), reach));
      }
    }
    return new Withdrawals(all);
  }

  public boolean isEmpty() {
    return bySince.isEmpty();
  }

  /** True for every exposure that has a withdrawal, and for about one other in 256 or fewer. */
  public boolean mayTouch(long exposureId) {
    int hash = hash(exposureId);
    return (sieve[(hash >>> 6) & (sieve.length - 1)] & (1L << hash)) != 0;
  }

  /** Whether the alerts of exposure {@code asOf} leave out any chip of an exposure. */
  public boolean touches(long exposureId, long asOf) {
    List<Withdrawal> some = mayTouch(exposureId) ? byExposure.get(exposureId) : null;
    return some != null && some.getFirst().since() <= asOf;
  }

  /** Whether they leave out more of it than those of an earlier exposure may. */
  public boolean touchesAnew(long exposureId, long earlier, long asOf) {
    List<Withdrawal> some = byExposure.get(exposureId);
    return some != null && some.stream().anyMatch(it -> it.since() > earlier && it.since() <= asOf);
  }

  /** Whether they leave out this chip of it. */
  public boolean has(long exposureId, int chip, long asOf) {
    for (Withdrawal each : byExposure.getOrDefault(exposureId, List.of())) {
      if (each.since() <= asOf && each.chips().get(chip)) {
        return true;
      }
    }
    return false;
  }

  /** Whether they leave out this detection. */
  public boolean has(long detectionId, long asOf) {
    long exposureId = Ids.exposureOf(detectionId);
    return mayTouch(exposureId) && has(exposureId, Ids.chipOf(Ids.keyOf(detectionId)), asOf);
  }

  /** The same test of detections' ids, for one exposure. */
  public LongPredicate asOf(long exposureId) {
    return isEmpty() ? _ -> false : detectionId -> has(detectionId, exposureId);
  }

  /** The exposures of those that take effect after one exposure, and by another. They rise. */
  public long[] exposuresAnew(long after, long through) {
    return bySince.subList(countThrough(after), bySince.size()).stream()
        .takeWhile(it -> it.since() <= through)
        .mapToLong(Withdrawal::exposureId)
        .sorted()
        .distinct()
        .toArray();
  }

  /** Whether any of those exposures may have detected the object with this anchor. */
  public boolean reachesAnew(Vector anchor, long after, long through) {
    for (int at = countThrough(after); at < bySince.size(); at++) {
      Withdrawal next = bySince.get(at);
      if (next.since() > through || next.reach().contains(anchor)) {
        return next.since() <= through;
      }
    }
    return false;
  }

  private int countThrough(long exposureId) {
    return Bisection.first(bySince.size(), at -> bySince.get(at).since() > exposureId);
  }
}
