package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.write;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.table.Mapping;
import skytile.world.BadInput;

/**
 * The seed picks a pipeline's layout, names and seals, its stray files, its quiet, late and dead
 * chips, and the order in which all that comes. Each visit is saved once, with every chip that was
 * on time and with limits from no other, or it waits with a message that names the cause.
 */
class WholenessModelTest extends WatchedInbox {
  private static final int VISITS = 3;
  private static final long LONG_IDS = 2027010500000L;

  /** In looks of the watcher, which take 3 s each. No writer pauses for that long. */
  private static final int DEADLINE_LOOKS = 8;

  /** V is the visit's number, I its id, C the chip, N the chip plus one, and L its letter. */
  private static final List<String> FOLDERS =
      List.of(
          "eV/C",
          "I/C",
          "exposureId=I/C",
          "20270105_000V/20270105_000V_0C",
          "eV/cat_C",
          "eV/detector=C/part-0",
          "eV/chipC/sources",
          "eV/C/part-0",
          "eV-chipC");

  /** Where the chips of tables without rows cannot be told, or the files form no one entry. */
  private static final List<String> OTHERS =
      List.of(
          "eV/N",
          "eV/L",
          "eV/eV_L",
          "20270105_000V_0C",
          "20270105T03000V_000N",
          "vV_S0C",
          "eV_L",
          "LV",
          "eV_L/cat",
          "L/eV",
          "chipC/eV",
          "wordL_V");

  private static final List<String> STRAYS =
      List.of("tmpkqwCbzaf.csv", "eC-header.xml", "C.csv.tmp.12345", "C.log", ".C.csv.Xq3z9A");

  private enum Seals {
    OF_FILES,
    OF_THEIR_FOLDERS,
    OF_THE_ENTRY
  }

  private interface Step {
    void run() throws IOException;
  }

  private SplittableRandom random;
  private String layout;
  private Seals seals;
  private int chips;
  private long firstId;
  private boolean hasIds;
  private boolean hadALateChip;
  private boolean hasCoverage;
  private List<Exposure> loaded = List.of();
  private final List<Visit> visits = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("wholeness.seeds", 40));
  }

  private void choose(int seed) {
    random = new SplittableRandom(seed);
    int at = seed % (FOLDERS.size() + OTHERS.size());
    layout = at < FOLDERS.size() ? FOLDERS.get(at) : OTHERS.get(at - FOLDERS.size());
    seals = Seals.values()[random.nextInt(3)];
    boolean hasChipFolders = layout.matches(".*[CL].*/.*") && !layout.endsWith("/eV");
    if (seals == Seals.OF_THEIR_FOLDERS ? !hasChipFolders : !layout.matches("[^CL]*/.*")) {
      seals = Seals.OF_FILES;
    }
    chips = random.nextBoolean() ? 4 : 2 + random.nextInt(8);
    firstId = random.nextBoolean() ? 0 : LONG_IDS;
    hasIds = layout.contains("I") || random.nextInt(3) > 0;
    hasCoverage = layout.matches("[^CL]*/.*|eV-chipC") && random.nextBoolean();
    rig.chips.set(0, chips);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theWatcherSavesEachVisitOnceAndWholeOrSaysWhyNot(int seed) throws Exception {
    choose(seed);
    rig.allowsJumps = random.nextBoolean();
    rig.coverage = Optional.of(hasCoverage).filter(has -> !has || random.nextBoolean());
    rig.chipDeadline =
        Optional.of(Duration.ofSeconds(3L * DEADLINE_LOOKS)).filter(_ -> random.nextBoolean());
    rig.restart();
    for (int number = 1; number <= VISITS; number++) {
      Visit visit = new Visit(number);
      while (visit.step()) {
        if (random.nextInt(10) == 0) {
          rig.restart();
        }
        look(random.nextInt(3));
      }
      lookUntilSaved(number);
      if (rig.saved.size() < number) {
        assertThat(visit.causesToWait())
            .as(() -> "it has no cause to wait; " + describe())
            .isNotEmpty();
        assertThat(lastHold())
            .as(this::describe)
            .doesNotContain(": saved 1")
            .containsPattern("^(waiting|holding the queue) at .*(" + visit.causesToWait() + ")");
        visit.callTheOperator();
        lookUntilSaved(number);
      }
      if (rig.saved.size() < number) {
        assertThat(layout).as(this::describe).isIn(OTHERS);
        return;
      }
      visit.bringTheLateChip();
      look(3);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ingestAndLoadTakeWholeVisitsOrNothing(int seed) throws Exception {
    choose(seed);
    for (int number = 1; number <= VISITS; number++) {
      Visit visit = new Visit(number);
      while (visit.step()) {
        load();
      }
      visit.callTheOperator();
      Optional<String> refusal = load();
      if (refusal.isPresent()) {
        assertThat(layout).as(describe() + refusal.get()).isIn(OTHERS);
        return;
      }
      assertThat(loaded).as(this::describe).hasSize(number);
    }
  }

  private void lookUntilSaved(int number) throws IOException, InterruptedException {
    // A survey's first exposure may wait ten looks for its coverage.
    for (int at = 0; at < DEADLINE_LOOKS + 4 && rig.saved.size() < number; at++) {
      look(1);
    }
  }

  private void look(int times) throws IOException, InterruptedException {
    for (int at = 0; at < times; at++) {
      rig.poll();
      check(rig.saved.values(), hasCoverage);
    }
  }

  private Optional<String> load() throws IOException {
    var settings =
        new IngestSettings(Mapping.NONE, false, false, false, false, Optional.of(rig.chips));
    PrintWriter nowhere = new PrintWriter(Writer.nullWriter());
    try {
      Ingest.offline(
          List.of(inbox),
          settings,
          new IngestOutput(nowhere, nowhere),
          all -> loaded = all.toList());
      check(loaded, false);
      return Optional.empty();
    } catch (BadInput refusal) {
      return Optional.of(refusal.getMessage());
    }
  }

  private void check(Collection<Exposure> saved, boolean awaitsCoverage) {
    assertThat(saved).as(this::describe).hasSizeLessThanOrEqualTo(visits.size());
    int at = 0;
    for (Exposure each : saved) {
      Visit visit = visits.get(at++);
      assertThat((int) each.mjd()).as(this::describe).isEqualTo(60_000 + visit.number);
      List<Integer> onTime = visit.onTime();
      assertThat(IntStream.range(0, each.size()).mapToObj(row -> (int) each.flux()[row]))
          .as(this::describe)
          .containsExactlyElementsOf(onTime.stream().filter(it -> it != visit.quiet).toList());
      assertThat(each.missingChips()).as(this::describe).isSubsetOf(visit.failed);
      assertThat(visit.failed < 0 || visit.isMarked || !each.missingChips().isEmpty())
          .as(() -> "nobody gave up the failed chip; " + describe())
          .isTrue();
      List<Integer> searched = awaitsCoverage || visit.isCovered ? onTime : List.of();
      int untold = OTHERS.contains(layout) ? visit.quiet : -1;
      assertThat(each.coverage().chips().stream().map(Coverage.Chip::chip))
          .as(this::describe)
          .containsExactlyElementsOf(searched.stream().filter(it -> it != untold).toList());
    }
  }

  private String describe() {
    Visit last = visits.getLast();
    return "%s with seals %s, %s chips; in visit %s, %s is quiet and %s fails%n%s"
        .formatted(layout, seals, chips, last.number, last.quiet, last.failed, rig.output());
  }

  private final class Visit {
    final int number;

    // Either is -1 if there is none.
    final int failed = random.nextBoolean() ? random.nextInt(chips) : -1;
    final int quiet = chips > 2 && random.nextInt(3) == 0 ? random.nextInt(chips) : -1;
    boolean isMarked;
    boolean isCovered;
    private final List<Deque<Step>> writers = new ArrayList<>();
    private final List<Path> strays = new ArrayList<>();
    private boolean needsItsSeal = seals == Seals.OF_THE_ENTRY;

    Visit(int number) {
      this.number = number;
      visits.add(this);
      onTime().forEach(chip -> add(() -> writeChip(chip), () -> sealChip(chip)));
      if (hasCoverage) {
        String name = layout.contains("/") ? entry() + "/coverage.csv" : "eV-coverage.csv";
        add(
            () -> {
              Sealer.seal(write(inbox, name.replace("V", "" + number), coverage()));
              isCovered = true;
            });
      }
      if (seals == Seals.OF_FILES && layout.matches("[^CL]*/.*") && random.nextBoolean()) {
        String stray = STRAYS.get(random.nextInt(STRAYS.size()));
        String name = entry() + "/" + stray.replace("C", "" + random.nextInt(chips));
        add(() -> strays.add(write(inbox, name, "exposureId,mj")));
      }
    }

    private void add(Step... steps) {
      writers.add(new ArrayDeque<>(List.of(steps)));
    }

    List<Integer> onTime() {
      return IntStream.range(0, chips).filter(chip -> chip != failed).boxed().toList();
    }

    boolean step() throws IOException {
      if (!writers.isEmpty()) {
        writers.get(random.nextInt(writers.size())).removeFirst().run();
        writers.removeIf(Deque::isEmpty);
      } else if (needsItsSeal) {
        Sealer.seal(inbox.resolve(entry()));
        needsItsSeal = false;
      } else {
        return false;
      }
      return true;
    }

    /** As a pattern for the watcher's message; empty if it must go by itself. */
    String causesToWait() {
      List<String> causes = new ArrayList<>();
      // The deadline needs each file's name, or a partition's folder, to give its chip.
      boolean goesByDeadline = rig.chipDeadline.isPresent() && !layout.matches(".*/(chip)?C/.*");
      if (OTHERS.contains(layout) || (failed >= 0 && !goesByDeadline)) {
        causes.add("of the --chips have no file|A quiet chip's table needs");
      }
      if (OTHERS.contains(layout) && rig.chipDeadline.isPresent()) {
        causes.add("--chip-deadline needs");
      }
      if (layout.equals("chipC/eV")) {
        // All its visits form one entry, whose name has no counter and which a late chip changes.
        causes.addAll(hasIds ? List.of() : List.of("no counter"));
        causes.addAll(hadALateChip ? List.of("other content") : List.of());
      }
      strays.stream()
          .filter(FileNames::isTable)
          .forEach(it -> causes.add(it.getFileName() + " has no seal"));
      return String.join("|", causes);
    }

    void callTheOperator() throws IOException {
      for (Path stray : strays) {
        Files.delete(stray);
      }
      if (failed >= 0) {
        isMarked = true;
        write(inbox, pathOf(failed) + FileNames.MISSING, "");
      }
    }

    void bringTheLateChip() throws IOException {
      if (failed >= 0 && random.nextBoolean()) {
        hadALateChip = true;
        writeChip(failed);
        sealChip(failed);
      }
    }

    private String entry() {
      return Path.of(pathOf(0)).getName(0).toString();
    }

    private String pathOf(int chip) {
      return layout
              .replace("V", "" + number)
              .replaceAll("I(?!d)", "" + (firstId + number))
              .replace("C", "" + chip)
              .replace("N", "" + (chip + 1))
              .replace("L", Character.toString('a' + chip))
          + ".csv";
    }

    /** A row's flux is its chip. With ids, each chip is read out 0.09 s after the one before. */
    private void writeChip(int chip) throws IOException {
      double mjd = 60_000 + number + (hasIds ? chip * 1e-6 : 0);
      String header = (hasIds ? "exposureId" : "note") + ",mjd,band,chip,ra,dec,flux,fluxErr\n";
      String row = "%s,%s,r,%s,1.%3$s,1,%3$s,1\n".formatted(firstId + number, mjd, chip);
      Path file = write(inbox, pathOf(chip), header + (chip == quiet ? "" : row));
      // So that ingest need not wait to see whether it still changes.
      assertThat(file.toFile().setLastModified(System.currentTimeMillis() - 5000)).isTrue();
    }

    private void sealChip(int chip) throws IOException {
      Path file = inbox.resolve(pathOf(chip));
      if (seals != Seals.OF_THE_ENTRY) {
        Sealer.seal(seals == Seals.OF_FILES ? file : file.getParent());
      }
    }

    private String coverage() {
      StringBuilder text = new StringBuilder(WatchRig.COVERAGE);
      IntStream.range(1, chips).forEach(chip -> text.append(chip + ",900,0,0,9,0,9,9,0,9\n"));
      return text.toString();
    }
  }
}
