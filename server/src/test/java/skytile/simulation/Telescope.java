package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.save.ledger.Admission;
import skytile.sky.AwkwardSky;
import skytile.sky.Pointing;
import skytile.sky.Position;
import skytile.sky.Vector;
import skytile.survey.TangentPlane;

/** Sends a survey of the sky's awkward places, a few exposures at a time, to any node. */
final class Telescope {
  final List<Exposure> exposures = new ArrayList<>();
  private final Site site;
  private final SplittableRandom random;
  private final BitSet acknowledged = new BitSet();
  private int window;
  private final Map<Integer, Integer> requests = new HashMap<>();
  private int sent;
  private int allowed;

  Telescope(Site site, int count) {
    this(site, count, false);
  }

  /**
   * Plans the survey.
   *
   * @param isAtLimits whether it has the lowest and highest chip, source and object, and jumps so
   *     as to end with the highest exposure
   */
  Telescope(Site site, int count, boolean isAtLimits) {
    this.site = site;
    this.random = site.timeline.random;
    window = random.nextInt(1, 6);
    List<Position> sources = new ArrayList<>();
    for (int place = random.nextInt(1, 6); place > 0; place--) {
      Position centre = AwkwardSky.place(random);
      IntStream.range(0, 8).forEach(_ -> sources.add(AwkwardSky.within(centre, 6, random)));
    }
    for (long id = 0; exposures.size() < count; ) {
      id += random.nextInt(1, 3);
      Exposure next = observe(id, sources);
      int left = count - 1 - exposures.size();
      exposures.add(
          (isAtLimits ? atLimits(next, left < count / 2 ? Ids.MAX_EXPOSURE - left : id) : next)
              .with(coverage(id, sources)));
    }
  }

  /** Adds a detection of the sky's first cell, and twins of its last with the highest keys. */
  private Exposure atLimits(Exposure usual, long id) {
    int size = usual.size() + 4;
    Exposure next = Exposure.blank(id, usual.mjd(), usual.band(), size);
    for (int row = 0; row < size; row++) {
      boolean isUsual = row > 0 && row <= usual.size();
      next.keys()[row] = row <= usual.size() ? row : Ids.keyOf(Long.MAX_VALUE) - (size - 1 - row);
      next.ra()[row] = isUsual ? usual.ra()[row - 1] : row == 0 ? 45 : 315;
      next.dec()[row] = isUsual ? usual.dec()[row - 1] : row == 0 ? 1e-9 : -1e-9;
      next.flux()[row] = random.nextInt(-500, 500);
      next.fluxErr()[row] = 10;
    }
    if (random.nextBoolean()) { // so that the highest id is not always the exposure's last alert
      next.ra()[size - 1] = next.ra()[size - 2] = 100;
    }
    return next;
  }

  /** An exposure of 1 MiB, along the equator, for a test that sends its own. */
  static Exposure oneMebibyte(long id) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, 32_768);
    Arrays.setAll(exposure.keys(), row -> row);
    Arrays.setAll(exposure.ra(), row -> row * 0.01);
    return exposure;
  }

  /** Takes one more exposure every so often, until this many are taken. */
  void observeUpTo(int count, long gapNanos) {
    observeUpTo(count, gapNanos, 1);
  }

  /** The same rate, but so many at a time. */
  void observeUpTo(int count, long gapNanos, int burst) {
    if (allowed < count) {
      allowed = Math.min(count, allowed + burst);
      window = Math.max(window, burst);
      sendMore();
      site.timeline.after(
          random.nextLong(2 * gapNanos * burst), () -> observeUpTo(count, gapNanos, burst));
    }
  }

  /** Announces the place of one detection of the next exposure, every so often. */
  void announceEvery(long gapNanos) {
    if (sent < exposures.size()) {
      Exposure next = exposures.get(sent);
      Site.Machine machine = site.any();
      if (next.size() > 0) {
        Pointing pointing = new Pointing(next.ra()[0], next.dec()[0], 0.01);
        machine.life.execute(() -> machine.services.pointings().announce(pointing));
      }
      site.timeline.after(random.nextLong(2 * gapNanos), () -> announceEvery(gapNanos));
    }
  }

  long lastAcknowledged() {
    return acknowledged.isEmpty() ? 0 : exposures.get(acknowledged.length() - 1).id();
  }

  boolean allAcknowledged() {
    return acknowledged.cardinality() == exposures.size();
  }

  private Exposure observe(long id, List<Position> sources) {
    List<Position> seen =
        IntStream.range(0, random.nextInt(12))
            .mapToObj(
                _ -> AwkwardSky.within(sources.get(random.nextInt(sources.size())), 1.5, random))
            .toList();
    int size = seen.size();
    float[] flux = new float[size];
    float[] fluxErr = new float[size];
    for (int row = 0; row < size; row++) {
      flux[row] = random.nextInt(20) == 0 ? Float.NaN : random.nextInt(-500, 500);
      fluxErr[row] = 10;
    }
    return new Exposure(
        id,
        61_000 + 0.4 * id,
        Band.ofCode(random.nextInt(6)),
        IntStream.range(0, size).toArray(),
        seen.stream().mapToDouble(Position::raDeg).toArray(),
        seen.stream().mapToDouble(Position::decDeg).toArray(),
        flux,
        fluxErr,
        new int[size]);
  }

  /** A few chips, whose edges pass among the sources. It draws nothing from the timeline. */
  private static Coverage coverage(long id, List<Position> sources) {
    SplittableRandom own = new SplittableRandom(id + 1000L * sources.getFirst().hashCode());
    List<Coverage.Chip> chips = new ArrayList<>();
    for (int chip = own.nextInt(5); chip > 0; chip--) {
      Position centre = sources.get(own.nextInt(sources.size()));
      TangentPlane plane = TangentPlane.at(centre.raDeg(), centre.decDeg());
      double x = own.nextDouble(-8, 8);
      double y = own.nextDouble(2, 8);
      List<Position> corners =
          Stream.of(
                  plane.direction(x, y),
                  plane.direction(-y, x),
                  plane.direction(-x, -y),
                  plane.direction(y, -x))
              .map(Vector::position)
              .toList();
      chips.add(new Coverage.Chip(chip, own.nextInt(1, 100), corners));
    }
    return Coverage.of(chips);
  }

  private void sendMore() {
    while (sent < allowed && sent < acknowledged.nextClearBit(0) + window) {
      send(sent++);
    }
  }

  private void send(int index) {
    long knownSaved = lastAcknowledged();
    site.insist(
        services -> {
          requests.merge(index, 1, Integer::sum);
          return services.ledger().save(exposures.get(index), previous(index), jumps(index));
        },
        admission -> {
          switch (admission) {
            case Admission.Saved _ -> acknowledge(index);
            case Admission.AlreadySaved _ -> {
              assertThat(requests.get(index)).as("an only upload is no repeat").isGreaterThan(1);
              acknowledge(index);
            }
            case Admission.Conflict conflict -> throw new AssertionError(conflict.reason());
            case Admission.OtherColumns other -> throw new AssertionError(other);
            case Admission.OtherDeclarations other -> throw new AssertionError(other);
            case Admission.TooEarly early -> {
              assertThat(early.lastSaved())
                  .as("nothing acknowledged is lost")
                  .isGreaterThanOrEqualTo(knownSaved);
              send(index);
            }
            case Admission.AwaitsReopen closed -> throw new AssertionError(closed);
            case Admission.Backlogged _ -> site.timeline.after(300 * MILLI, () -> send(index));
          }
        });
  }

  private void acknowledge(int index) {
    acknowledged.set(index);
    sendMore();
    if (random.nextInt(8) == 0) {
      Exposure saved = exposures.get(index);
      Exposure other =
          new Exposure(
              saved.id(),
              saved.mjd() + 0.1,
              saved.band(),
              saved.keys(),
              saved.ra(),
              saved.dec(),
              saved.flux(),
              saved.fluxErr(),
              saved.flags());
      site.insist(
          services -> services.ledger().save(other, previous(index), jumps(index)),
          admission ->
              assertThat(admission)
                  .as("what is saved is never overwritten")
                  .isInstanceOf(Admission.Conflict.class));
    }
  }

  private boolean jumps(int index) {
    return exposures.get(index).id() - previous(index) > Ids.MAX_STEP;
  }

  private long previous(int index) {
    return index == 0 ? 0 : exposures.get(index - 1).id();
  }
}
