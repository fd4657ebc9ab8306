package skytile.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import skytile.alert.Recipe;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.deployment.LocalCluster;
import skytile.node.Ports;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.FolderDisk;

/**
 * For {@code scripts/check-upgrade}: WORK OLD NEW [--raises-level], where OLD and NEW are two
 * builds' launchers. Each build leads the other, and the fault tests' clients are recorded
 * throughout. A node is rolled back, which must be refused if NEW has a later format. The log is
 * compacted all the time, so snapshots cross between builds too.
 *
 * <p>No issued alert may change, and a new recipe may start only after the last old node has
 * stopped. A mirror of the old build must then stop and say why, and go on once it is upgraded.
 */
public final class RollingUpgrade {
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(1, 2000, 5, 1, 10, 3, true));
  private static final Duration BETWEEN_STEPS = Duration.ofSeconds(4);

  private final Path dir;
  private final String[] buildOf;
  private final Set<String> ledWhileMixed = new HashSet<>();
  private final LocalCluster cluster;

  private RollingUpgrade(Path dir, String old) throws IOException, InterruptedException {
    this.dir = dir;
    buildOf = new String[] {old, old, old};
    String shape = "up --nodes=3 --base-port=" + Ports.freeBase(3);
    String settings = " --set=log-slack-mib=0 --set=flush-seconds=1 --set=shards=16";
    assertThat(run(old, shape + settings + " --set=warm-up=false --set=marks-dir=marks")).isZero();
    cluster = LocalCluster.open(dir, LocalCluster.Lifetime.UNLIMITED);
  }

  public static void main(String[] args) throws Exception {
    Path work = Path.of(args[0]);
    RollingUpgrade upgrade = new RollingUpgrade(work.resolve("cluster"), args[1]);
    try (var _ = upgrade.cluster;
        Observatory observatory =
            new Observatory(
                Endpoints.ofDirectory(upgrade.dir),
                work.resolve("record"),
                id -> Uploads.avro(SURVEY.observe(id).exposure()),
                Duration.ofMillis(400));
        UpgradedMirror mirror = new UpgradedMirror(work, upgrade.cluster.urls(), args[1])) {
      upgrade.rollAllButOne(args[1], args[2]);
      long issued = observatory.acknowledged();
      String before = alerts(upgrade.cluster.urls().get(1), 1, issued);
      long lastWhileMixed = upgrade.rollTheLast(args[2], observatory);
      if (args.length > 3) {
        upgrade.assertRefused(2, args[1], "Upgrade this node");
        upgrade.restart(2, args[2]);
      }
      Observatory.Verdict verdict = observatory.finish();
      System.out.println(verdict.audit());
      assertThat(verdict.broken()).isEmpty();
      System.out.println("no promise was broken");

      List<Integer> recipes = upgrade.recipesThrough(observatory.acknowledged());
      assertThat(recipes).isSorted().endsWith(Recipe.NEWEST);
      assertThat(recipes.subList(0, (int) lastWhileMixed)).containsOnly(recipes.getFirst());
      int firstNew = recipes.indexOf(Recipe.NEWEST) + 1;
      System.out.printf(
          "the last node came back after exposure %d, and recipe %d began with %d%n",
          lastWhileMixed, Recipe.NEWEST, firstNew);
      if (firstNew > 1) {
        System.out.println("the old mirror stopped: " + mirror.awaitStop("Upgrade this mirror"));
      }
      mirror.restart(args[2]);
      String after = alerts(upgrade.cluster.urls().getFirst(), firstNew, recipes.size());
      for (URI server :
          Stream.concat(upgrade.cluster.urls().stream(), Stream.of(mirror.url())).toList()) {
        assertThat(alerts(server, 1, issued)).as("old alerts of " + server).isEqualTo(before);
        assertThat(alerts(server, firstNew, recipes.size()))
            .as("new alerts of " + server)
            .isEqualTo(after);
      }
      System.out.printf(
          "exposures 1 to %d kept their alerts' bytes, and the mirror went on%n", issued);
    }
  }

  private void rollAllButOne(String old, String next) throws Exception {
    restart(0, next);
    for (int turn = 0; turn < 2; turn++) {
      int leader = leader();
      restart(leader, buildOf[leader]);
    }
    restart(2, next);
    if (labels(2) == labels(1)) {
      restart(2, old);
    } else {
      assertRefused(2, old, "Run a later release");
    }
    restart(2, next);
    assertThat(ledWhileMixed).containsExactlyInAnyOrder(old, next);
  }

  /** Gives the last exposure that was acknowledged before the last node started again. */
  private long rollTheLast(String next, Observatory observatory) throws Exception {
    cluster.node(1).stop();
    Thread.sleep(BETWEEN_STEPS);
    long lastWhileMixed = observatory.acknowledged();
    restart(1, next);
    return lastWhileMixed;
  }

  /** A hash of the stream, whose bytes depend on its alerts alone. */
  private static String alerts(URI server, long from, long until) throws Exception {
    try (InputStream stream =
        server.resolve("/v1/alerts?from=" + from + "&until=" + until).toURL().openStream()) {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      new DigestInputStream(stream, digest).transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(digest.digest());
    }
  }

  private List<Integer> recipesThrough(long last) throws IOException, InterruptedException {
    List<Integer> recipes = new ArrayList<>();
    try (Client client = new Client(Endpoints.ofDirectory(dir))) {
      for (long id = 1; id <= last; id++) {
        recipes.add(client.json("/v1/exposures/" + id).required("recipe").asInt());
      }
    }
    return recipes;
  }

  /** A data folder has one for each format that it was opened in. */
  private long labels(int node) {
    return new FolderDisk(dir.resolve("node-" + node).resolve("data"))
        .list().stream().filter(name -> name.startsWith("skytile-format-")).count();
  }

  private void assertRefused(int node, String build, String words) throws Exception {
    cluster.node(node).stop();
    var _ = run(build, "start-node " + node);
    Thread.sleep(BETWEEN_STEPS.multipliedBy(3));
    assertThat(cluster.node(node).process()).as("the old build, after the new").isEmpty();
    assertThat(cluster.node(node).logFile()).content().contains(words);
  }

  private void restart(int node, String build) throws Exception {
    cluster.node(node).stop();
    assertThat(run(build, "start-node " + node)).isZero();
    buildOf[node] = build;
    cluster.awaitReady(node);
    Thread.sleep(BETWEEN_STEPS);
    int leader = leader();
    System.out.printf("node %d runs %s, and node %d leads%n", node, build, leader);
    if (Set.copyOf(List.of(buildOf)).size() > 1) {
      ledWhileMixed.add(buildOf[leader]);
    }
  }

  private int leader() throws InterruptedException {
    try (Client client = new Client(Endpoints.ofDirectory(dir))) {
      return client.status().json().required("leader").asInt();
    }
  }

  private int run(String build, String words) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(build, "cluster"));
    command.addAll(List.of(words.split(" ")));
    command.add("--dir=" + dir);
    return new ProcessBuilder(command).inheritIO().start().waitFor();
  }
}
