package skytile.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Chips;
import skytile.exposure.Coverage;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.sky.Healpix;
import skytile.sky.Vector;

class LimitMarkTest {
  /** It has a mark for each of its detections. */
  private record Star(long id, double chance, LongArrayList seen, List<LimitMark> marks) {}

  /** A third of the surveys have times out of order, and half have withdrawals. */
  @Test
  void anyEarlierMarkGivesTheLimitOfThePlainSearch() {
    for (int seed = 0; seed < 36; seed++) {
      boolean hasDisorder = seed % 3 == 0;
      boolean hasWithdrawals = seed % 2 == 0;
      assertThat(shareUntold(seed, hasDisorder, hasWithdrawals))
          .as("seed %d", seed)
          .isLessThanOrEqualTo(hasDisorder || hasWithdrawals ? 0.25 : 0);
    }
  }

  /** The last visit is the earliest, so the search goes back past the mark's own limit. */
  @Test
  void aLongSearchFromAMarkHidesNoLimitFromALaterPlainOne() {
    Cameras sky = new Cameras(150, 2);
    Coverage on = sky.mosaic(2, 1, 0.8, 0.5, 0.5, 0, new SplittableRandom(1));
    Coverage off = sky.mosaic(2, 1, 0.8, 0.1, 0.5, 0, new SplittableRandom(1));
    Coverages coverages = id -> id == 1 || id % 10 == 2 ? on : off;
    CoverageIndex index = new CoverageIndex(() -> coverages, 1 << 22);
    index.add(
        CoverageIndex.pack(
            LongStream.rangeClosed(1, 200)
                .mapToObj(id -> Cameras.record(id, 61_000.0 + id % 200, coverages.of(id)))),
        200);
    long star = sky.objectAt(0, 0);
    Vector anchor = Healpix.centreVector(star);
    long[] all = LongStream.range(0, 20).map(n -> 10 * n + 2).toArray();
    long[] since = LongStream.of(all).skip(1).toArray();
    LastLimits limits = index.lastLimits();
    UpperLimit first = limits.before(star, anchor, 2, 61_002, all, 0, Withdrawals.NONE);

    LimitMark mark = new LimitMark(2, 61_002, first);
    assertThat(limits.after(mark, anchor, 201, 62_000, since, 19, Withdrawals.NONE).limit())
        .isNotNull()
        .isEqualTo(first);
    assertThat(limits.before(star, anchor, 201, 62_000, all, 20, Withdrawals.NONE))
        .isEqualTo(first);
  }

  private static double shareUntold(int seed, boolean hasDisorder, boolean hasWithdrawals) {
    SplittableRandom random = new SplittableRandom(seed);
    Cameras sky = new Cameras(0, new double[] {0, 90, -89.9, 45, -20}[seed % 5]);
    Map<Long, Coverage> coverages = new HashMap<>();
    // The plain search has an index of its own, so that neither learns from the other.
    CoverageIndex marked = new CoverageIndex(() -> coverages::get, 1 << 22);
    CoverageIndex plain = new CoverageIndex(() -> coverages::get, 1 << 22);
    List<Star> stars = Stream.generate(() -> star(sky, random)).limit(20).toList();
    List<Withdrawal> withdrawn = new ArrayList<>();
    int asked = 0;
    int untold = 0;
    for (long id = 1; id <= 700; id++) {
      long shift = hasDisorder && random.nextInt(15) == 0 ? random.nextInt(-90, 20) : 0;
      double mjd = 61_000.0 + Math.floorDiv(id + shift, 3);
      double east = 0.8 * random.nextInt(2) + 0.1 * random.nextDouble();
      Coverage chips = sky.mosaic(2, 0.6, seed % 7 == 0 ? 1.4 : 0.8, east, 0, 0, random);
      coverages.put(id, random.nextInt(20) == 0 ? Coverage.NONE : chips);
      long[] packed = CoverageIndex.pack(Stream.of(Cameras.record(id, mjd, coverages.get(id))));
      marked.add(packed, id);
      plain.add(packed, id);
      if (hasWithdrawals && random.nextInt(15) == 0) {
        String some = random.nextInt(4) + "-3";
        withdrawn.add(new Withdrawal(id - random.nextInt(9), Chips.parse(some), id + 2));
      }
      Withdrawals withdrawals = new Withdrawals(withdrawn);
      LastLimits limits = marked.lastLimits();
      for (Star star : stars) {
        Vector anchor = Healpix.centreVector(star.id());
        if (random.nextDouble() >= (chips.limitAt(anchor).isPresent() ? star.chance() : 0.01)) {
          continue;
        }
        long[] all = star.seen().toLongArray();
        UpperLimit limit =
            plain.lastLimits().before(star.id(), anchor, id, mjd, all, all.length, withdrawals);
        LimitMark due = new LimitMark(id, mjd, limit);
        if (all.length == 0 || random.nextInt(20) == 0) {
          assertThat(limits.before(star.id(), anchor, id, mjd, all, all.length, withdrawals))
              .isEqualTo(limit);
        } else {
          int from = random.nextInt(5) == 0 ? random.nextInt(all.length) : all.length - 1;
          long[] since = star.seen().subList(from + 1, all.length).toLongArray();
          LimitMark told =
              limits.after(
                  star.marks().get(from), anchor, id, mjd, since, since.length, withdrawals);
          assertThat(told).as("seed %d, exposure %d", seed, id).isIn(due, null);
          asked++;
          untold += told == null ? 1 : 0;
        }
        star.seen().add(id);
        star.marks().add(due);
      }
    }
    return (double) untold / asked;
  }

  private static Star star(Cameras sky, SplittableRandom random) {
    return new Star(
        sky.objectAt(random.nextDouble(-0.6, 1.4), random.nextDouble(-0.6, 0.6)),
        new double[] {0.02, 0.5, 0.99, 1}[random.nextInt(4)],
        new LongArrayList(),
        new ArrayList<>());
  }
}
