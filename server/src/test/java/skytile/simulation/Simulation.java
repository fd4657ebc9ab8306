package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import skytile.alert.Recipe;
import skytile.association.KnownObjects;
import skytile.cluster.ClusterMap;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.LightCurves;
import skytile.exposure.RegisterRow;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.save.access.ClusterStatus;
import skytile.save.ledger.Payload;
import skytile.save.ledger.Watermarks;
import skytile.store.shard.ShardStore;
import skytile.survey.ForVerifier;
import skytile.verify.Verifier;
import skytile.world.Unavailable;

/**
 * One seed's run of the product's own logic. A survey is sent and listened to under faults; then
 * only a majority is healed, and must save and publish the rest; then all is healed, and every
 * replica must hold the same.
 */
final class Simulation {
  /** What a run did, to show that the seeds reach what they are meant to. */
  record Outcome(
      long trace, int alerts, long terms, int trims, long mapVersion, Set<Payload.InFile> files) {}

  private static final Duration PROMISE = Duration.ofSeconds(60);
  private static final int UNDER_FAULTS = 40;
  private static final int AFTERWARDS = 5;

  private final Timeline timeline;
  private final Site site;
  private final Telescope telescope;
  private final Verifier verifier;
  private final Map<Long, byte[]> firstBytes = new HashMap<>();
  private final List<Optional<Filter>> filters;

  /** Each group has a listener for each filter. */
  private final List<List<Listener>> groups = new ArrayList<>();

  private final long lastId;
  private Optional<ClusterStatus> status = Optional.empty();
  private Watermarks seen = Watermarks.NONE;

  private Simulation(
      Timeline timeline,
      List<Optional<Filter>> filters,
      Function<Timeline, Site> siteOf,
      boolean isAtLimits) {
    this.filters = filters;
    this.timeline = timeline;
    site = siteOf.apply(timeline);
    telescope = new Telescope(site, UNDER_FAULTS + AFTERWARDS, isAtLimits);
    lastId = telescope.exposures.getLast().id();
    verifier = new Verifier(site.first.charter().matchRadiusArcsec());
    for (Exposure e : telescope.exposures) {
      verifier.saved(ForVerifier.sent(e), Recipe.NEWEST);
    }
  }

  static Outcome run(long seed) {
    return run(seed, List.of(Optional.empty()), _ -> {});
  }

  /** The same with the nodes dealt to three sites, whether or not their zones say so. */
  static Outcome runSpread(long seed) {
    return run(seed, List.of(Optional.empty()), Site::spread);
  }

  /** The same with filtered streams in place of each whole one. Each alert must pass just one. */
  static Outcome runFiltered(long seed, String... conditions) {
    return run(
        seed,
        Stream.of(conditions).map(text -> Optional.<Filter>of(Where.parse(text))).toList(),
        _ -> {});
  }

  /** The same with exposures that come five at a time, and so make groups and a backlog. */
  static Outcome runInBursts(long seed) {
    return run(seed, List.of(Optional.empty()), Site::new, 5);
  }

  /** The same on so many nodes that files get homes. */
  static Outcome runLarge(long seed) {
    return run(seed, List.of(Optional.empty()), Site::large, 5);
  }

  /** The same with the lowest and highest ids, and with these filters, if any. */
  static Outcome runAtLimits(long seed, List<Optional<Filter>> filters) {
    return run(seed, timeline -> new Simulation(timeline, filters, Site::new, true).play(1));
  }

  private static Outcome run(long seed, List<Optional<Filter>> filters, Consumer<Site> setUp) {
    return run(
        seed,
        filters,
        timeline -> {
          Site site = new Site(timeline);
          setUp.accept(site);
          return site;
        },
        1);
  }

  private static Outcome run(
      long seed, List<Optional<Filter>> filters, Function<Timeline, Site> siteOf, int burst) {
    return run(seed, timeline -> new Simulation(timeline, filters, siteOf, false).play(burst));
  }

  private static Outcome run(long seed, Function<Timeline, Outcome> play) {
    Timeline timeline = new Timeline(seed);
    try {
      return NodeLogs.heard(timeline, () -> play.apply(timeline));
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed " + seed + " failed: " + e.getMessage() + "\n" + timeline.story(), e);
    }
  }

  private Outcome play(int burst) {
    FileAudit audit = new FileAudit(site);
    Faults faults = new Faults(site, audit);
    listen();
    listen();
    watchStatus();
    Enquirer enquirer = new Enquirer(site, () -> Listener.Server.of(site.any()));
    telescope.observeUpTo(UNDER_FAULTS, SECOND, burst);
    telescope.announceEvery(2 * SECOND);
    timeline.rest(Duration.ofSeconds(UNDER_FAULTS));

    faults.healMajority();
    telescope.observeUpTo(UNDER_FAULTS + AFTERWARDS, 100 * MILLI);
    demand("a majority saves every exposure", telescope::allAcknowledged);
    demand("a majority publishes every exposure", this::allHaveEverything);

    faults.heal();
    listen();
    demand("a replay gives everything", this::allHaveEverything);
    groups.forEach(
        group ->
            verifier.expectAll(
                group.stream().map(listener -> listener.checked).toList(), 1, lastId));
    demand("a query on objects is answered", () -> enquirer.hasAnswerAsOf(lastId));
    enquirer.check(firstBytes.values());
    status = Optional.empty();
    demand(
        "every node is whole again",
        () ->
            status
                .filter(
                    now ->
                        now.watermarks().backlog() == 0
                            && now.nodes().stream().allMatch(ClusterStatus.Node::reachable))
                .isPresent());
    demand("the files up to the watermark are deleted", () -> audit.undeleted().isEmpty());
    long mapVersion = compareReplicas();
    compareRegisters(audit);
    site.close();
    return new Outcome(
        timeline.trace(),
        firstBytes.size(),
        site.log.terms(),
        site.log.trims(),
        mapVersion,
        audit.everLogged());
  }

  private void listen() {
    String name = "listener " + groups.size();
    groups.add(
        filters.stream()
            .map(filter -> new Listener(site, verifier.subscriber(name, false), firstBytes, filter))
            .toList());
  }

  private boolean allHaveEverything() {
    return groups.stream()
        .flatMap(List::stream)
        .allMatch(listener -> listener.completeThrough() == lastId);
  }

  private void demand(String what, BooleanSupplier condition) {
    boolean met = timeline.runUntil(condition, PROMISE);
    assertThat(verifier.findings().broken()).as(() -> verifier.findings().toString()).isEmpty();
    assertThat(met).as(() -> what + " within a minute; the last status was " + status).isTrue();
  }

  /** No answer is behind what any client knew when it asked. */
  private void watchStatus() {
    Watermarks before = seen;
    long acknowledged = telescope.lastAcknowledged();
    site.insist(
        services -> services.ledger().status(),
        now -> {
          assertThat(now.watermarks().lastSaved())
              .as("last saved")
              .isGreaterThanOrEqualTo(acknowledged);
          assertThat(now.watermarks().lastPublished())
              .as("last published")
              .isGreaterThanOrEqualTo(before.lastPublished());
          seen = now.watermarks();
          status = Optional.of(now);
          timeline.after(SECOND / 2, this::watchStatus);
        });
  }

  /** Every node that has shards ends with the same rows on its disk, which are those sent. */
  private void compareRegisters(FileAudit audit) {
    List<List<RegisterRow>> copies = new ArrayList<>();
    demand(
        "every register is synced and whole",
        () -> {
          timeline.rest(Duration.ofSeconds(1));
          copies.clear();
          ClusterMap map = audit.ledger().map().orElseThrow();
          try {
            site.machines.stream()
                .filter(machine -> !map.shardsOf(machine.member.id()).isEmpty())
                .forEach(machine -> copies.add(site.durableRows(machine)));
          } catch (Unavailable _) {
            return false; // the scrub has yet to find it
          }
          return copies.stream()
              .allMatch(
                  rows -> rows.stream().anyMatch(it -> it.id() == lastId && it.isPublished()));
        });
    assertThat(copies.getFirst())
        .extracting(row -> List.of(row.head().exposure().hash(), row.coverage()))
        .isEqualTo(
            telescope.exposures.stream()
                .map(sent -> List.of(ContentHash.of(sent), sent.coverage()))
                .toList());
    assertThat(
            copies.stream().map(rows -> rows.stream().map(Simulation::content).toList()).distinct())
        .hasSize(1);
  }

  private static List<?> content(RegisterRow row) {
    return List.of(row.head(), Arrays.toString(row.shifts()), row.coverage());
  }

  /** Reads every replica whole, until all can be read, and gives the map's version. */
  private long compareReplicas() {
    Map<Integer, List<Integer>> contents = new HashMap<>();
    List<ClusterMap> settled = new ArrayList<>();
    readAll(contents, settled);
    demand("every replica can be read", () -> !settled.isEmpty());
    contents.forEach(
        (shard, digests) ->
            assertThat(digests)
                .as("the replicas of shard " + shard)
                .containsOnly(digests.getFirst()));
    return settled.getFirst().version();
  }

  private void readAll(Map<Integer, List<Integer>> contents, List<ClusterMap> settled) {
    site.insist(
        services -> services.ledger().freshMap(),
        map -> {
          int[] left = {map.replicas().stream().mapToInt(List::size).sum()};
          for (int shard : map.allShards()) {
            assertThat(map.replicas().get(shard))
                .hasSizeGreaterThanOrEqualTo(map.charter().replicas());
            for (int node : map.replicas().get(shard)) {
              site.ask(
                  site.machines.get(node),
                  services ->
                      services
                          .shards()
                          .read(shard, lastId, () -> false, Runnable::run, Simulation::digest),
                  digest -> {
                    contents.computeIfAbsent(shard, _ -> new ArrayList<>()).add(digest);
                    if (--left[0] == 0) {
                      settled.add(map);
                    }
                  },
                  Site::expectPassing);
            }
          }
          timeline.after(SECOND, () -> readAll(contents, settled));
        });
  }

  private static int digest(ShardStore store) {
    long[] objects = store.anchors(new long[] {0, Long.MAX_VALUE}, Integer.MAX_VALUE);
    Object[] visits =
        store.visits(1, Long.MAX_VALUE, Integer.MAX_VALUE).stream()
            .map(visit -> new Object[] {visit.exposureId(), visit.objectIds(), visit.keys()})
            .toArray();
    LightCurves curves = store.lightCurves(objects);
    KnownObjects sums = store.objects(new long[] {0, Long.MAX_VALUE}, store.applied());
    return Arrays.deepHashCode(
        new Object[] {
          objects,
          curves.bytes(),
          curves.matches().confidences(),
          curves.matches().shifts(),
          sums.counts(),
          sums.eastSums(),
          sums.northSums(),
          sums.lastExposures(),
          visits
        });
  }
}
