package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.HEADER;
import static skytile.telescope.TestFiles.write;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import skytile.exposure.Chips;
import skytile.exposure.Exposure;

/**
 * Writes exposures side by side and in place, in every layout, and seals them. A table is first
 * short, then of its full size with a wrong flux, and only then right. It also judges a watcher
 * that gets copies of them and is promised nothing.
 */
final class SealingPipeline {
  private static final int EXPOSURES = 4;
  private static final int CHIPS = 3;
  private static final int FLUX = 9;

  private interface Step {
    void run() throws IOException;
  }

  final Path out;
  private final Random random;
  private final WatchRig rig;
  private final List<Deque<Step>> writers = new ArrayList<>();

  SealingPipeline(Path out, Random random, WatchRig rig) throws IOException, InterruptedException {
    this.out = Files.createDirectories(out);
    this.random = random;
    this.rig = rig;
    rig.chips = Chips.parse("0-2");
    rig.coverage = Optional.of(true);
    rig.restart();
    // Nothing could tell that a survey's first exposure is missing, so that is saved.
    for (Step step : writer(1, rig.inbox)) {
      step.run();
    }
    assertThat(rig.settle()).as(rig.output()).containsExactly(1);
    IntStream.rangeClosed(2, EXPOSURES).forEach(id -> writers.add(writer(id, out)));
  }

  boolean isFinished() {
    return writers.isEmpty();
  }

  void step() throws IOException {
    if (!isFinished()) {
      writers.get(random.nextInt(Math.min(2, writers.size()))).removeFirst().run();
      writers.removeIf(Deque::isEmpty);
    }
  }

  void disturbAndCheck() throws IOException, InterruptedException {
    switch (random.nextInt(20)) {
      case 0, 1 -> rig.restart();
      case 2 -> rig.restoreTo(Math.max(1, rig.saved.lastKey() - 1));
      default -> {}
    }
    pollAndCheck();
  }

  void pollAndCheck() throws InterruptedException {
    try {
      rig.poll();
    } catch (IOException | UncheckedIOException aFileWasRenamedMeanwhile) {
      // As the watcher's own loop does, it looks again.
    }
    check();
  }

  void checkAllAreSaved() throws IOException, InterruptedException {
    assertThat(rig.settle()).as(rig.output()).hasSize(EXPOSURES);
    check();
  }

  private void check() {
    assertThat(rig.numbers())
        .as(rig.output())
        .isEqualTo(IntStream.rangeClosed(1, rig.saved.size()).boxed().toList());
    for (Exposure each : rig.saved.values()) {
      assertThat(each.flux()).as(rig.output()).hasSize(2 * CHIPS).containsOnly(FLUX);
      assertThat(each.coverage().size()).as(rig.output()).isEqualTo(2);
    }
  }

  private Deque<Step> writer(int id, Path folder) {
    String entry = "e" + id;
    String layout = List.of(".csv", "/%s.csv", "-chip%s.csv").get(random.nextInt(3));
    boolean isOneFile = layout.equals(".csv");
    boolean sealsChips = !isOneFile && random.nextBoolean();
    Deque<Step> steps = new ArrayDeque<>();
    for (int chip = 0; chip < (isOneFile ? 1 : CHIPS); chip++) {
      String name = entry + layout.formatted(chip);
      int first = 2 * chip;
      int rows = isOneFile ? 2 * CHIPS : 2;
      steps.add(() -> write(folder, name, table(id, first, 1, FLUX, isOneFile)));
      steps.add(() -> write(folder, name, table(id, first, rows, 0, isOneFile)));
      steps.add(() -> write(folder, name, table(id, first, rows, FLUX, isOneFile)));
      if (sealsChips) {
        steps.add(() -> Sealer.seal(folder.resolve(name)));
      }
    }
    boolean isApart = sealsChips || random.nextBoolean();
    boolean isInside = layout.startsWith("/") && isApart == sealsChips;
    String coverage = entry + (isInside ? "/" : "-") + "coverage.csv";
    Step seal = () -> Sealer.seal(folder.resolve(isOneFile ? entry + ".csv" : entry));
    if (isApart && !sealsChips) {
      steps.add(seal);
    }
    steps.add(() -> write(folder, coverage, WatchRig.COVERAGE));
    steps.add(() -> write(folder, coverage, WatchRig.COVERAGE + "1,900,0,0,9,0,9,9,0,9\n"));
    steps.add(isApart ? () -> Sealer.seal(folder.resolve(coverage)) : seal);
    return steps;
  }

  private static String table(int id, int first, int rows, int flux, boolean statesChips) {
    StringBuilder text = new StringBuilder(statesChips ? "chip," : "").append(HEADER);
    for (int row = first; row < first + rows; row++) {
      text.append(statesChips ? row / 2 + "," : "");
      text.append("%s,%s,r,1.%s,1,%s,1\n".formatted(id, 60_000 + id, row, flux));
    }
    return text.toString();
  }
}
