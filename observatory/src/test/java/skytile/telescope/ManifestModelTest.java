package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.world.BadInput;

/**
 * Whatever the names, the order of copying and the points of interruption, what is saved is at each
 * moment a first part of what the manifests state, and in the end all of it.
 */
class ManifestModelTest extends WatchedInbox {
  /** Each takes a number of the exposure's that says nothing of its order, and one of the piece. */
  private static final List<String> NAMES =
      List.of(
          "e%d/%d.csv",
          "e%d-chip%d.csv",
          "dia_%d_chunk%d.csv",
          "night/out/cat_%d000%d.csv",
          "v%04d_f01%d0.csv",
          "g_%d/R%d/sources.csv",
          "n%d/north%d/sources.txt",
          "a b+%d/detector=%d/part-0.csv");

  private record Stated(long id, double mjd, List<Double> ra, int covered, List<Integer> missing) {
    static Stated of(Exposure saved) {
      return new Stated(
          saved.id(),
          saved.mjd(),
          Arrays.stream(saved.ra()).sorted().boxed().toList(),
          saved.coverage().size(),
          saved.missingChips());
    }
  }

  private final Map<String, String> files = new LinkedHashMap<>();
  private final List<Stated> stated = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("manifests.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsSavedIsWhatTheManifestsState(int seed) throws Exception {
    Random random = new Random(seed);
    List<Integer> labels = new ArrayList<>(IntStream.range(1, 120).boxed().toList());
    Collections.shuffle(labels, random);
    long id = 0;
    for (int label : labels.subList(0, 5)) {
      long previous = id;
      id += random.nextInt(4) == 0 ? 2 + random.nextInt(50) : 1;
      observe(id, previous, label, random);
    }
    // A file comes up twice: its copy is first cut, often at a line's end, and later completed.
    List<String> turns = new ArrayList<>(files.keySet());
    turns.addAll(files.keySet());
    Collections.shuffle(turns, random);
    for (int turn = 0; turn < turns.size(); turn++) {
      String name = turns.get(turn);
      String text = files.get(name);
      int cut = random.nextInt(text.length() - 1);
      cut = random.nextBoolean() ? cut : text.lastIndexOf('\n', cut) + 1;
      TestFiles.write(inbox, name, turns.lastIndexOf(name) == turn ? text : text.substring(0, cut));
      interrupt(random);
      rig.poll();
      assertThat(saved()).as(rig.output()).isEqualTo(stated.subList(0, rig.saved.size()));
    }
    rig.settle();
    assertThat(saved()).as(rig.output()).isEqualTo(stated);
    assertThat(rig.output()).doesNotContain("holding the queue");
    assertThat(rig.watcher().report().refused()).isZero();
  }

  private List<Stated> saved() {
    return rig.saved.values().stream().map(Stated::of).toList();
  }

  private void interrupt(Random random) throws Exception {
    switch (random.nextInt(25)) {
      case 0 -> rig.restart();
      case 1 -> rig.restoreTo(random.nextInt(3));
      case 2 -> {
        String log = Files.readString(rig.log);
        Files.writeString(rig.log, log.substring(0, random.nextInt(log.length() + 1)));
        rig.restart();
      }
      case 3, 4, 5 -> ingestAFileWhoseManifestHasCome(random);
      default -> {}
    }
  }

  private void ingestAFileWhoseManifestHasCome(Random random) throws Exception {
    List<Path> listed = new ArrayList<>();
    for (String name : files.keySet()) {
      if (name.endsWith(".done")) {
        listed.addAll(ManifestText.of(inbox.resolve(name)).hashes.keySet());
      }
    }
    listed.removeIf(file -> !Files.exists(file));
    try {
      if (!listed.isEmpty()) {
        rig.ingest(listed.get(random.nextInt(listed.size())));
      }
    } catch (BadInput refused) {
      // What matters is what is saved.
    } catch (ExecutionException e) {
      assertThat(e).hasRootCauseInstanceOf(BadInput.class);
    }
  }

  private void observe(long id, long previous, int label, Random random) {
    String form = NAMES.get(random.nextInt(NAMES.size()));
    double mjd = 60_000 + id;
    long ownId = List.of(0L, id, 2027010500000L + label).get(random.nextInt(3));
    boolean statesItsTime = random.nextBoolean();
    List<Integer> missing = random.nextInt(4) == 0 ? List.of(9) : List.of();
    List<Double> ra = new ArrayList<>();
    Map<String, String> own = new LinkedHashMap<>();
    for (int piece = 0, pieces = 1 + random.nextInt(3); piece < pieces; piece++) {
      StringBuilder table = new StringBuilder(ownId == 0 ? "" : "exposureId,");
      table.append((statesItsTime ? "mjd,band," : "") + "chip,ra,dec,flux,fluxErr\n");
      for (int rows = (piece == 0 ? 1 : 0) + random.nextInt(3); rows > 0; rows--) {
        ra.add(1 + ra.size() / 4.0);
        table.append((ownId == 0 ? "" : ownId + ",") + (statesItsTime ? mjd + ",r," : ""));
        table.append(piece + "," + ra.getLast() + ",1,1,1\n");
      }
      own.put(form.formatted(label, piece), table.toString());
    }
    int covered = random.nextInt(2);
    if (covered > 0) {
      own.put("depths/" + (1000 + label) + ".csv", WatchRig.COVERAGE);
    }
    if (random.nextBoolean()) {
      own.put("run-" + (1000 + label) + ".log", "the pipeline ran\n");
    }
    List<String> lines = new ArrayList<>();
    own.forEach((name, text) -> lines.add(sha256(text) + "  " + name));
    Collections.shuffle(lines, random);
    lines.addFirst("exposure " + id);
    lines.add(previous == id - 1 && random.nextBoolean() ? "" : "previous " + previous);
    lines.add(statesItsTime && random.nextBoolean() ? "" : "mjd " + mjd + "\nband r");
    lines.add(missing.isEmpty() ? "" : "missing 9");
    files.putAll(own);
    files.put("m" + label + ".done", String.join("\n", lines) + "\nend\n");
    stated.add(new Stated(id, mjd, ra, covered, missing));
  }

  private static String sha256(String text) {
    return HexFormat.of().formatHex(ContentHash.sha256().digest(text.getBytes(UTF_8)));
  }
}
