package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.node.settings.Settings;
import skytile.world.Await;
import skytile.world.LongRun;

/** Follows the operators' page on three sites, with its own commands and host names. */
@LongRun
class ThreeSitesEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int ROWS = 20_000;

  @TempDir Path dir;
  private final List<List<String>> commands;
  private final List<String> hosts;
  private final FarSites sites;
  private final Map<Integer, Process> nodes = new HashMap<>();

  ThreeSitesEndToEndTest() throws IOException {
    String page = Files.readString(Path.of("docs/operators/sites.md")).replace("\\\n", "");
    commands =
        Pattern.compile("(?m)^\\./skytile (.*)")
            .matcher(page)
            .results()
            .map(line -> List.of(line.group(1).split(" +")))
            .toList();
    hosts = command("plan").stream().filter(word -> word.endsWith(".example.org")).toList();
    sites = new FarSites(hosts, Duration.ofMillis(150));
  }

  @AfterEach
  void stop() {
    nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
    sites.close();
  }

  @Test
  void historiesStayInTheirSiteAndTheSurveyOutlivesTheLeadZone() throws Exception {
    found();
    try (Client atA = client(0, 3);
        Client atC = client(2, 5)) {
      awaitAllWellAndLedFromA(atA);
      send(atA, 1);
      List<Integer> seen = new ArrayList<>(alerts(atA, 1, 1));

      long crossedBefore = sites.crossedBytes();
      long startNanos = System.nanoTime();
      send(atA, 2);
      send(atA, 3);
      seen.addAll(alerts(atA, 2, 3));
      long crossedBusy = sites.crossedBytes() - crossedBefore;
      Thread.sleep(Duration.ofNanos(System.nanoTime() - startNanos));
      long crossedIdle = sites.crossedBytes() - crossedBefore - crossedBusy;
      assertThat((crossedBusy - crossedIdle) / (2 * ROWS))
          .as("bytes between sites for each detection")
          .isBetween(30L, 80L);

      List.of(0, 3).forEach(id -> nodes.get(id).destroyForcibly().onExit().join());
      send(atC, 4);
      assertThat(alerts(atC, 1, 3)).isEqualTo(seen);
      List<Integer> withoutA = alerts(atC, 4, 4);
      assertThat(run(command("status")).status()).isNotZero();

      start(0);
      start(3);
      awaitAllWellAndLedFromA(atA);
      assertThat(alerts(atA, 4, 4)).isEqualTo(withoutA);
    }
  }

  private List<String> command(String word) {
    return commands.stream().filter(words -> words.contains(word)).findFirst().orElseThrow();
  }

  private void found() throws Exception {
    List<String> plan = new ArrayList<>(command("plan"));
    for (String setting :
        List.of("memory-mib=512", "warm-up=false", "marks-dir=marks", "https=false")) {
      plan.addAll(List.of("--set", setting));
    }
    run(plan).succeeds();
    for (int id = 0; id < hosts.size(); id++) {
      Settings.read(settings(id)).with(Map.of("listen", hosts.get(id))).write();
      run(List.of("cluster", "found", "--settings", settings(id).toString())).succeeds();
      start(id);
    }
  }

  private Path settings(int id) {
    return dir.resolve("condor/node-" + id + "/node.properties");
  }

  private void start(int id) throws IOException {
    ProcessBuilder node = CommandRun.process("node", "--settings", settings(id).toString());
    node.redirectErrorStream(true).redirectOutput(dir.resolve("node-" + id + ".log").toFile());
    nodes.put(id, sites.at(id % 3, dir, node).start());
  }

  private CommandRun run(List<String> words) throws Exception {
    ProcessBuilder command = CommandRun.process(words.toArray(String[]::new));
    Process process = sites.besideAll(dir, command).redirectErrorStream(true).start();
    String text = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new CommandRun(process.waitFor(), text);
  }

  private Client client(Integer... ids) {
    List<URI> urls =
        Stream.of(ids)
            .map(id -> URI.create("http://" + sites.address(id) + ":" + FarSites.PORT))
            .toList();
    Optional<String> token = Endpoints.ofDirectory(dir.resolve("condor")).token();
    return new Client(new Endpoints(urls, token, Optional.empty()));
  }

  private void awaitAllWellAndLedFromA(Client client) throws Exception {
    await("all is well", () -> run(command("status")).status() == 0);
    await("site a leads", () -> client.status().json().path("leader").asInt(-1) % 3 == 0);
  }

  private void await(String what, Callable<Boolean> condition) throws Exception {
    Await.until(
        what,
        PATIENCE,
        () -> {
          if (condition.call()) {
            return true;
          }
          for (int id : nodes.keySet()) {
            String log = Files.readString(dir.resolve("node-" + id + ".log"));
            assertThat(nodes.get(id).isAlive()).as("%s", log).isTrue();
          }
          return false;
        });
  }

  /** Every exposure sees the same stars. */
  private static void send(Client client, int id) throws InterruptedException {
    SplittableRandom sky = new SplittableRandom(1);
    StringBuilder table = new StringBuilder("chip,seq,ra,dec,flux,fluxErr,radius\n");
    for (int row = 0; row < ROWS; row++) {
      table.append(
          "%s,%s,%s,%s,%s,10,2\n"
              .formatted(
                  row % 50,
                  row,
                  sky.nextDouble(10, 13),
                  sky.nextDouble(3),
                  sky.nextDouble(100, 900)));
    }
    Upload upload = new Upload(id, 61_000 + id, "r", Upload.CSV, table.toString().getBytes(UTF_8));
    assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
  }

  /** The hash of each one's bytes. */
  private static List<Integer> alerts(Client client, int from, int until)
      throws InterruptedException {
    List<Integer> hashes = new ArrayList<>();
    try (AlertStream stream = client.alerts(Subscription.range(from, until))) {
      for (var event = stream.next(); event.isPresent(); event = stream.next()) {
        if (event.get() instanceof StreamEvent.Alert alert) {
          hashes.add(Arrays.hashCode(alert.bytes()));
        }
      }
    }
    assertThat(hashes).hasSize((until - from + 1) * ROWS);
    return hashes;
  }
}
