package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.write;
import static skytile.telescope.WatchRig.COVERAGE;
import static skytile.telescope.WatchRig.row;
import static skytile.telescope.WatchRig.table;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;

/**
 * A pipeline writes exposures side by side, under their final names or others, seals them, and
 * gives attempts up. The watcher is restarted, and either its log is lost or its cluster restored.
 * After each step the cluster must hold the first exposures, each whole and as it was first saved.
 */
@EnabledOnOs(OS.LINUX)
class WatcherModelTest {
  private static final int FIRST = 7;
  private static final int EXPOSURES = 8;
  private static final int ROWS = 4;

  private interface Step {
    void run() throws IOException;
  }

  @TempDir Path inbox;
  private Random random;
  private boolean hasIds;
  private boolean hasTimes;
  private final Map<Integer, Integer> sizes = new HashMap<>();
  private final Map<Long, ContentHash> firstSaved = new HashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsSavedShortOutOfTurnTwiceOrNever(int seed) throws Exception {
    random = new Random(seed);
    hasIds = seed % 2 == 0;
    hasTimes = seed % 3 == 0;
    boolean losesItsLog = seed % 4 == 1;
    try (WatchRig rig = new WatchRig(inbox)) {
      rig.chips = Chips.parse("0-1");
      rig.restart();
      // Nothing could tell that a survey's first exposure is missing.
      for (Step step : writer(FIRST)) {
        step.run();
      }
      assertThat(rig.settle()).as(rig.output()).containsExactly(FIRST);
      List<Deque<Step>> writers = new ArrayList<>();
      IntStream.range(1, EXPOSURES).forEach(at -> writers.add(writer(FIRST + at)));
      while (!writers.isEmpty()) {
        writers.get(random.nextInt(Math.min(3, writers.size()))).removeFirst().run();
        writers.removeIf(Deque::isEmpty);
        switch (random.nextInt(12)) {
          case 0 -> rig.restart();
          case 1 -> {
            if (losesItsLog) {
              Files.delete(rig.log);
              rig.restart();
            } else if (!rig.saved.isEmpty()) {
              rig.restoreTo(rig.saved.lastKey() - random.nextInt(3));
            }
          }
          case 2 -> addLateCoverage(rig);
          default -> {}
        }
        for (int polls = random.nextInt(3); polls > 0; polls--) {
          rig.poll();
          check(rig);
        }
      }
      assertThat(rig.settle()).as(rig.output()).hasSize(EXPOSURES);
      check(rig);
    }
  }

  private void check(WatchRig rig) {
    assertThat(rig.numbers())
        .as(rig.output())
        .isEqualTo(IntStream.range(FIRST, FIRST + rig.saved.size()).boxed().toList());
    for (Exposure each : rig.saved.values()) {
      assertThat(each.size()).as(rig.output()).isEqualTo(sizes.get((int) each.mjd() - 60_000));
      ContentHash hash = ContentHash.of(each);
      assertThat(firstSaved.computeIfAbsent(each.id(), _ -> hash)).as(rig.output()).isEqualTo(hash);
    }
  }

  private void addLateCoverage(WatchRig rig) throws IOException {
    if (!rig.saved.isEmpty() && rig.saved.lastEntry().getValue().coverage().isEmpty()) {
      String name = name(rig.numbers().getLast()) + "-coverage.csv";
      Sealer.seal(write(inbox, name, COVERAGE));
    }
  }

  private String name(int number) {
    return hasTimes
        ? String.format(Locale.ROOT, "20270105T03%02d00_%04d", number, number)
        : "e" + number;
  }

  private Deque<Step> writer(int number) {
    boolean isFolder = random.nextBoolean();
    String name = name(number) + (isFolder ? "" : ".csv");
    sizes.put(number, isFolder ? ROWS : 2 * ROWS);
    boolean isRenamed = random.nextBoolean();
    Path at = inbox.resolve(isRenamed ? name + ".part" : name);
    long id = hasIds ? number : 0;
    Deque<Step> steps = new ArrayDeque<>();
    if (!isFolder && random.nextInt(3) == 0) {
      List<OutputStream> open = new ArrayList<>();
      steps.add(() -> open.add(Files.newOutputStream(at)));
      steps.add(() -> Files.delete(at));
      steps.add(
          () -> {
            try (OutputStream abandoned = open.getFirst()) {
              abandoned.write(table(id, number, 0).getBytes(UTF_8));
            }
          });
    }
    if (isFolder && random.nextBoolean()) {
      steps.add(() -> write(at, "coverage.csv", COVERAGE));
    }
    for (int each = 0; each < ROWS; each++) {
      int place = each;
      Path file = isFolder ? at.resolve(place % 2 + ".csv") : at;
      // A whole file has both chips from its first write on, so that only its seal holds it back.
      String row = row(id, number, place);
      String rows = isFolder ? row : "0," + row + "1," + row;
      String start = (isFolder ? "" : "chip,") + table(id, number, place).replace(row, rows);
      steps.add(
          place < (isFolder ? 2 : 1)
              ? () -> write(inbox, file.toString(), start)
              : () -> Files.writeString(file, rows, APPEND));
    }
    if (isRenamed) {
      steps.add(() -> Files.move(at, inbox.resolve(name)));
    }
    steps.add(() -> Sealer.seal(inbox.resolve(name)));
    return steps;
  }
}
