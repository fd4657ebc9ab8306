package skytile.association;

import static skytile.association.Scenes.RECIPE;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.sky.AwkwardSky;
import skytile.sky.Healpix;
import skytile.sky.Position;

/** Times the rule on whole fields ({@code fields}) or on the worst pile-ups ({@code piles}). */
final class AssociationBenchmark {
  private static final Position FIELD = new Position(266, -29);
  private static final double FIELD_RADIUS_ARCSEC = Math.sqrt(9.6 / Math.PI) * 3600;
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  private record Timing(double prepareMs, double decideMs, double coreMs, Decision decision) {}

  private AssociationBenchmark() {}

  public static void main(String[] args) {
    if (args[0].equals("fields")) {
      field(400_000, 2_000_000, 40);
      field(40_000, 200_000, 200);
    } else {
      for (double radius : new double[] {2, 10}) {
        // Each has just under the 5,000,000 pairs in cells of order 18 that ingest accepts.
        piles(1, 3162, radius);
        piles(490, 143, radius);
        piles(10_000, 32, radius);
        piles(333_333, 6, radius);
      }
    }
  }

  private static void field(int detections, int objects, int runs) {
    List<Position> known = Stream.generate(AssociationBenchmark::inField).limit(objects).toList();
    KnownObjects anchors = Scenes.seenOnce(known.stream().mapToLong(AwkwardSky::id).toArray());
    List<Position> positions = new ArrayList<>();
    for (int i = 0; i < detections; i++) {
      positions.add(i % 5 == 4 ? inField() : AwkwardSky.within(known.get(i), 0.4, RANDOM));
    }
    // Rows come chip by chip, in no order within a chip.
    positions.sort((a, b) -> Long.compare(AwkwardSky.id(a) >> 42, AwkwardSky.id(b) >> 42));
    Exposure exposure =
        Scenes.exposure(positions, _ -> RANDOM.nextDouble(100), row -> row * 200 / detections);
    SearchArea area = Association.prepare(exposure, 2, RECIPE).area();
    KnownObjects answer = Scenes.inArea(anchors, area);
    System.out.printf(
        "%d detections, %d objects: %d ranges hold %d anchors%n",
        detections, objects, area.size(), answer.size());
    for (KnownObjects given : List.of(answer)) {
      double[][] samples = new double[3][runs];
      for (int run = -runs; run < runs; run++) {
        Timing timing = time(exposure, 2, given);
        samples[0][Math.max(0, run)] = timing.prepareMs;
        samples[1][Math.max(0, run)] = timing.decideMs;
        samples[2][Math.max(0, run)] = timing.coreMs;
      }
      Arrays.stream(samples).forEach(Arrays::sort);
      System.out.printf(
          "  given %d: prepare %.4f (worst %.1f), decide %.4f (worst %.1f), mean CPU %.3f ms%n",
          given.size(),
          samples[0][runs / 2],
          samples[0][runs - 1],
          samples[1][runs / 2],
          samples[1][runs - 1],
          Arrays.stream(samples[2]).average().orElseThrow());
    }
  }

  /** Adjoining cells about the north pole, revisited as the patch slides and grows back. */
  private static void piles(int cells, int perCell, double radius) {
    int side = (int) Math.ceil(Math.sqrt(cells));
    KnownObjects anchors = KnownObjects.NONE;
    double worstMs = 0;
    double worstCoreMs = 0;
    for (int visit = 0; visit < 12; visit++) {
      int slide = RANDOM.nextInt(12);
      List<Position> positions = new ArrayList<>();
      for (int cell : IntStream.range(0, cells).toArray()) {
        int corner = (1 << 18) - 1 - slide;
        long first = Healpix.cell(18, 0, corner - cell % side, corner - cell / side) << 22;
        RANDOM
            .longs(perCell, first, first + (1 << 22))
            .mapToObj(Healpix::centre)
            .forEach(positions::add);
      }
      Collections.shuffle(positions, RANDOM);
      Exposure exposure = Scenes.exposure(positions, _ -> RANDOM.nextDouble(100));
      positions.clear();
      Timing timing = time(exposure, radius, anchors);
      worstMs = Math.max(worstMs, timing.prepareMs + timing.decideMs);
      worstCoreMs = Math.max(worstCoreMs, timing.coreMs);
      anchors = Scenes.after(anchors, exposure, timing.decision);
    }
    System.out.printf(
        "%d cells of %d, radius %.0f: worst visit %.0f ms, %.0f ms of CPU; %d objects%n",
        cells, perCell, radius, worstMs, worstCoreMs, anchors.size());
  }

  private static Timing time(Exposure exposure, double radius, KnownObjects anchors) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long cpu = system.getProcessCpuTime();
    long start = System.nanoTime();
    Association association = Association.prepare(exposure, radius, RECIPE);
    long prepared = System.nanoTime();
    Decision decision = association.decide(anchors);
    long decided = System.nanoTime();
    double coreMs = (system.getProcessCpuTime() - cpu) / 1e6;
    return new Timing((prepared - start) / 1e6, (decided - prepared) / 1e6, coreMs, decision);
  }

  private static Position inField() {
    return AwkwardSky.within(FIELD, FIELD_RADIUS_ARCSEC, RANDOM);
  }
}
