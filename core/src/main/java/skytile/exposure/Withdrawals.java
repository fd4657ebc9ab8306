package skytile.exposure;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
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
   */
  public record Withdrawal(long exposureId, BitSet chips, long since) {
    public Withdrawal {
      Invariants.check(since > exposureId, "a withdrawal changes only later exposures' alerts");
    }
  }

  public static final Withdrawals NONE = new Withdrawals(List.of());

  private final Long2ObjectMap<List<Withdrawal>> byExposure = new Long2ObjectOpenHashMap<>();

  private final long[] beginnings;

  public Withdrawals(Collection<Withdrawal> all) {
    beginnings = all.stream().mapToLong(Withdrawal::since).sorted().toArray();
    for (Withdrawal each : all) {
      byExposure.computeIfAbsent(each.exposureId(), _ -> new ArrayList<>()).add(each);
    }
  }

  public boolean isEmpty() {
    return byExposure.isEmpty();
  }

  /** Whether the alerts of exposure {@code asOf} leave out any chip of an exposure. */
  public boolean touches(long exposureId, long asOf) {
    List<Withdrawal> some = byExposure.get(exposureId);
    return some != null && some.stream().anyMatch(it -> it.since() <= asOf);
  }

  /** Whether they leave out more of it than those of an earlier exposure may. */
  public boolean touchesAnew(long exposureId, long earlier, long asOf) {
    List<Withdrawal> some = byExposure.get(exposureId);
    return some != null && some.stream().anyMatch(it -> it.since() > earlier && it.since() <= asOf);
  }

  /** Whether any takes effect after one exposure, and by another. */
  public boolean anyBegins(long after, long through) {
    int next = Bisection.first(beginnings.length, at -> beginnings[at] > after);
    return next < beginnings.length && beginnings[next] <= through;
  }

  /** Whether they leave out this chip of it. */
  public boolean has(long exposureId, int chip, long asOf) {
    List<Withdrawal> some = byExposure.get(exposureId);
    return some != null && some.stream().anyMatch(it -> it.since() <= asOf && it.chips().get(chip));
  }
}
