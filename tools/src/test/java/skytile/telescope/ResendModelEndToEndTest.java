package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.IngestRun.succeeds;
import static skytile.telescope.TestFiles.manifest;
import static skytile.telescope.TestFiles.write;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.exposure.Chips;
import skytile.node.TestCluster;
import skytile.table.Mapping;
import skytile.world.Await;

/**
 * Every acknowledged exposure comes back with the same alerts after a restore, and is then a
 * repeat, whichever way it was sent and whatever cameras, units, columns and skips came between.
 * The operator repeats the units and the columns, some of the cameras, and no skip.
 */
@Timeout(600)
class ResendModelEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int EXPOSURES = 15;
  private static final List<String> CAMERAS = List.of("0-2", "0-3", "0-4", "1-5");
  private static final List<String> UNITS =
      List.of("flux=uJy", "mjd=UTC", "flux=mJy mjd=TT", "ra=rad dec=rad");

  private enum Way {
    WHOLE_OVER_HTTP,
    CHIPS_OVER_HTTP,
    WHOLE_BY_INGEST,
    CHIPS_BY_INGEST,
    CHIPS_BY_WATCHER
  }

  /**
   * One exposure, as its writers made it.
   *
   * @param dead the chip whose writer failed, or -1
   * @param spoilt the chip that has a bad row, or -1
   */
  private record Shot(
      int id, Way way, BitSet camera, int dead, int spoilt, boolean hasCoverage, double perDegree) {
    List<Integer> chips() {
      return camera.stream().filter(chip -> chip != dead).boxed().toList();
    }

    double mjd() {
      return 60_000 + id / 8.0;
    }

    String table(List<Integer> chips) {
      boolean isFile = way != Way.WHOLE_OVER_HTTP && way != Way.CHIPS_OVER_HTTP;
      StringBuilder text =
          new StringBuilder("chip,ra,dec,flux,fluxErr,own0,own1" + (isFile ? ",mjd,band\n" : "\n"));
      for (int chip : chips) {
        for (int row = 0; row < 2; row++) {
          text.append(
              "%s,%s,%s,%s,1,2,3%s\n"
                  .formatted(
                      chip,
                      (10.3 + chip + row * 0.01 * id) * perDegree,
                      0.5 * perDegree,
                      chip == spoilt && row == 0 ? "oops" : 50 + id,
                      isFile ? "," + mjd() + ",r" : ""));
        }
      }
      return text.toString();
    }

    String coverage(List<Integer> chips) {
      return chips.stream()
          .map(
              chip ->
                  "%1$s,9,%2$s,0,%3$s,0,%3$s,%4$s,%2$s,%4$s\n"
                      .formatted(chip, (10 + chip) * perDegree, (11 + chip) * perDegree, perDegree))
          .collect(joining("", "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n", ""));
    }
  }

  @TempDir Path dir;
  private final StringWriter said = new StringWriter();
  private final Map<Integer, String> receipts = new ConcurrentHashMap<>();
  private Path home;
  private Path inbox;
  private TestCluster cluster;
  private Client client;
  private Connection connection;
  private Watcher watcher;

  static IntStream seeds() {
    int from = Integer.getInteger("simulation.from", 0);
    return IntStream.range(from, from + Integer.getInteger("resend.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAcknowledgedExposureComesBackWithTheSameAlerts(int seed) throws Exception {
    Random random = new Random(seed);
    inbox = Files.createDirectory(dir.resolve("inbox"));
    open("first", Optional.empty());
    List<Shot> shots = new ArrayList<>();
    List<List<String>> repeated = new ArrayList<>();
    String units = "";
    int columns = 0;
    for (int id = 1; shots.size() < EXPOSURES; id++) {
      if (id > 1 && random.nextInt(6) == 0) {
        order(List.of("skip", "" + id++));
      }
      if (random.nextInt(3) == 0) {
        units = UNITS.get(random.nextInt(UNITS.size()));
        repeated.add(order(List.of(("units " + units).split(" "))));
      }
      if (columns < 2 && random.nextInt(5) == 0) {
        repeated.add(order(List.of("columns", "add", "own" + columns++ + ":float")));
      }
      BitSet camera = Chips.parse(CAMERAS.get(random.nextInt(CAMERAS.size())));
      Shot shot =
          new Shot(
              id,
              Way.values()[(shots.size() + seed) % Way.values().length],
              camera,
              random.nextBoolean() ? camera.length() - 1 : -1,
              random.nextBoolean() ? camera.nextSetBit(0) + 1 : -1,
              random.nextInt(4) > 0,
              units.contains("rad") ? Math.PI / 180 : 1);
      List<String> declared = declareCamera(shot);
      if (random.nextBoolean()) {
        repeated.add(declared);
      }
      observe(shot);
      shots.add(shot);
      if (shots.size() == 1) {
        succeeds("backup", dir.resolve("backup"), "--dir", home);
        repeated.clear();
      }
    }
    List<String> alerts = alerts();
    Await.until("all to be published", () -> client.status().backlog() == 0);
    for (Shot shot : shots) {
      for (int chip : shot.chips()) {
        assertThat(limitsAt(chip).contains(shot.id))
            .as("a limit on chip %s of %s", chip, shot)
            .isEqualTo(shot.hasCoverage && chip != shot.spoilt);
      }
    }

    close();
    open("second", Optional.of(dir.resolve("backup")));
    repeated.forEach(this::order);
    if (random.nextInt(3) == 0) {
      order(List.of("camera", "--remove"));
    }
    for (int round = 0; round < 2; round++) {
      for (Shot shot : shots) {
        finish(shot, send(shot));
      }
      assertThat(alerts()).isEqualTo(alerts);
    }
  }

  private void open(String name, Optional<Path> backup) throws Exception {
    home = dir.resolve(name);
    cluster = TestCluster.create(home, 1, Map.of());
    backup.ifPresent(it -> succeeds("restore", it, "--dir", home));
    cluster.local().start();
    client = cluster.client();
    connection = new Connection(cluster::client);
    watcher =
        new Watcher(
            inbox,
            inbox.resolve(".skytile-sent"),
            new IngestSettings(
                Mapping.NONE, Set.of(IngestSettings.Option.SKIP_BAD_ROWS), new BitSet()),
            System::nanoTime,
            connection,
            new IngestOutput(new PrintWriter(said), new PrintWriter(said)));
  }

  @AfterEach
  void close() throws Exception {
    watcher.close();
    connection.close();
    client.close();
    cluster.close();
  }

  private List<String> order(List<String> words) {
    succeeds(words.getFirst(), words.subList(1, words.size()).toArray(), "--dir", home);
    return words;
  }

  private List<String> declareCamera(Shot shot, String... more) {
    List<String> words = new ArrayList<>(List.of("camera", "--chips=" + Chips.format(shot.camera)));
    words.addAll(List.of(more));
    if (shot.hasCoverage) {
      words.add("--coverage");
    }
    return order(words);
  }

  /** A deadline is declared only once all that will come is there. */
  private void observe(Shot shot) throws Exception {
    if (shot.way == Way.CHIPS_BY_WATCHER) {
      writeCoverage(inbox, shot);
      writeChip(inbox, shot, shot.chips().getFirst());
      BitSet rest = (BitSet) shot.camera.clone();
      rest.clear(shot.chips().getFirst());
      awaitWaitingFor(shot, Chips.format(rest));
      for (int chip : shot.chips().subList(1, shot.chips().size())) {
        writeChip(inbox, shot, chip);
      }
    }
    List<Future<?>> senders = send(shot);
    if (shot.dead >= 0 && shot.way.name().startsWith("CHIPS")) {
      awaitWaitingFor(shot, "" + shot.dead);
      declareCamera(shot, "--deadline=0.1");
    }
    finish(shot, senders);
  }

  private void awaitWaitingFor(Shot shot, String chips) throws Exception {
    await(
        shot,
        () ->
            client
                .status()
                .json()
                .get("waiting")
                .valueStream()
                .anyMatch(it -> it.get("chips").asText().equals(chips)));
  }

  private void await(Shot shot, Await.Condition<Exception> holds) throws Exception {
    try {
      Await.until(
          shot.toString(),
          PATIENCE,
          () -> {
            watcher.poll();
            return holds.holds();
          });
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "; the watcher said: " + said, e);
    }
  }

  private void finish(Shot shot, List<Future<?>> senders) throws Exception {
    await(shot, () -> senders.stream().allMatch(Future::isDone));
    for (Future<?> sender : senders) {
      sender.get();
    }
    await(
        shot,
        () ->
            client.status().lastSaved() >= shot.id
                && (shot.way != Way.CHIPS_BY_WATCHER
                    || said.toString().contains("saved 1 exposure (id " + shot.id + ")")));
  }

  private List<Future<?>> send(Shot shot) throws Exception {
    Path folder = Files.createDirectories(dir.resolve("e" + shot.id));
    List<Callable<?>> senders = new ArrayList<>();
    switch (shot.way) {
      case WHOLE_OVER_HTTP -> {
        Upload whole = upload(shot, shot.chips());
        senders.add(() -> put(shot, shot.dead < 0 ? whole : whole.with("missingChips", shot.dead)));
      }
      case CHIPS_OVER_HTTP ->
          shot.chips()
              .forEach(
                  chip ->
                      senders.add(() -> put(shot, upload(shot, List.of(chip)).ofChips("" + chip))));
      case WHOLE_BY_INGEST -> {
        write(folder, "all.csv", shot.table(shot.chips()));
        if (shot.hasCoverage) {
          write(folder, "coverage.csv", shot.coverage(shot.chips()));
        }
        String missing = shot.dead < 0 ? "" : "\\nmissing " + shot.dead;
        Path manifest = manifest(folder, "all", "exposure " + shot.id + missing, "*.csv");
        senders.add(() -> ingest(manifest));
      }
      case CHIPS_BY_INGEST -> {
        for (int chip : shot.chips()) {
          Path own = Files.createDirectories(folder.resolve("worker-" + (char) ('a' + chip)));
          writeChip(own, shot, chip);
          if (chip == shot.chips().getFirst()) {
            writeCoverage(own, shot);
          }
          senders.add(() -> ingest(own));
        }
      }
      case CHIPS_BY_WATCHER -> {}
    }
    List<Future<?>> running = new ArrayList<>();
    for (Callable<?> sender : senders) {
      FutureTask<?> task = new FutureTask<>(sender);
      Thread.startVirtualThread(task);
      running.add(task);
    }
    return running;
  }

  private static void writeChip(Path folder, Shot shot, int chip) throws Exception {
    String name = "e%s-chip%s".formatted(shot.id, chip);
    write(folder, name + ".csv", shot.table(List.of(chip)));
    manifest(folder, name, "exposure %s\\nchip %s".formatted(shot.id, chip), name + ".csv");
  }

  private static void writeCoverage(Path folder, Shot shot) throws Exception {
    String name = "e%s-coverage".formatted(shot.id);
    if (shot.hasCoverage) {
      write(folder, name + ".csv", shot.coverage(shot.camera.stream().boxed().toList()));
      manifest(folder, name, "exposure " + shot.id, name + ".csv");
    }
  }

  private List<String> ingest(Path path) {
    Path log = dir.resolve("sent-" + path.getFileName());
    return IngestRun.ingest(path, "--skip-bad-rows", "--sent-log", log, "--dir", home).results();
  }

  private static Upload upload(Shot shot, List<Integer> chips) {
    Upload rows =
        new Upload(shot.id, shot.mjd(), "r", Upload.CSV, shot.table(chips).getBytes(UTF_8));
    return (shot.hasCoverage ? rows.withCoverage(shot.coverage(chips).getBytes(UTF_8)) : rows)
        .with("badRows", "skip");
  }

  /** A repeat goes without its receipt. */
  private Outcome put(Shot shot, Upload upload) throws InterruptedException {
    Optional<String> own = Optional.ofNullable(receipts.get(shot.id));
    boolean isSaved = client.status().lastSaved() >= shot.id;
    Outcome outcome =
        client.save(upload.withReceipts(own.filter(_ -> !isSaved), Optional.empty()), PATIENCE);
    assertThat(outcome).as("%s", shot).isInstanceOf(Outcome.Saved.class);
    String given = ((Outcome.Saved) outcome).receipt().orElseThrow();
    assertThat(receipts.computeIfAbsent(shot.id, _ -> given)).isEqualTo(given);
    return outcome;
  }

  private List<Integer> limitsAt(int chip) throws InterruptedException {
    return client
        .json("/v1/coverage?ra=%s&dec=0.5".formatted(10.5 + chip))
        .get("visits")
        .valueStream()
        .map(it -> it.get("exposureId").asInt())
        .toList();
  }

  private List<String> alerts() throws Exception {
    List<String> alerts = new ArrayList<>();
    Subscription all = Subscription.range(1, client.status().lastSaved()).givingUpAfter(PATIENCE);
    try (AlertStream stream = client.alerts(all)) {
      for (var event = stream.next(); event.isPresent(); event = stream.next()) {
        if (event.get() instanceof StreamEvent.Alert alert) {
          alerts.add(HexFormat.of().formatHex(alert.bytes()));
        }
      }
    }
    assertThat(alerts).hasSizeGreaterThan(2 * EXPOSURES);
    return alerts;
  }
}
