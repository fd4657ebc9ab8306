package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Charter;
import skytile.cluster.Placement;
import skytile.cluster.Replication;
import skytile.exposure.Exposure;
import skytile.exposure.Visit;
import skytile.save.ledger.Admission;
import skytile.simulation.Site.Machine;

/** Large exposures come at once to six nodes. Each has a third of the shards, and five vote. */
class LargeBacklogTest {
  private static final Charter CHARTER = new Charter(10, 2, 12, 2);
  private static final int LAST = 8;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyReplicaGetsEveryRowThoughAVoterDiesOrFreezesWhileItCuts(boolean dies) {
    Site site = settledSite();
    List<Integer> voters = site.first.voters();
    List<Integer> asked = askedForSlices(site, from -> !voters.contains(from));
    LongStream.rangeClosed(1, LAST).forEach(id -> send(site, Telescope.oneMebibyte(id)));
    assertThat(site.timeline.runUntil(() -> !asked.isEmpty(), Duration.ofSeconds(10))).isTrue();

    Machine cutter = site.machines.get(asked.getFirst());
    if (dies) {
      cutter.life.kill();
      site.timeline.after(4 * SECOND, () -> site.start(cutter));
    } else {
      cutter.life.pause(true);
      site.timeline.after(4 * SECOND, () -> cutter.life.pause(false));
    }

    var ledger =
        site.machines
            .get(
                voters.stream()
                    .filter(it -> !it.equals(asked.getFirst()))
                    .findFirst()
                    .orElseThrow())
            .services
            .ledger();
    assertThat(
            site.timeline.runUntil(
                () -> ledger.lastWatermarks().lastPublished() == LAST, Duration.ofSeconds(3)))
        .isTrue();
    site.timeline.rest(Duration.ofSeconds(20));
    assertThat(rowsOfAllReplicas(site))
        .isEqualTo(CHARTER.replicas() * LAST * Telescope.oneMebibyte(1).size());
    site.close();
  }

  @Test
  void nodesTakeTurnsInABacklogAndVotersCutTheirOwnOtherwise() {
    Site site = settledSite();
    List<Integer> voters = site.first.voters();
    List<Integer> askedByVoters = askedForSlices(site, voters::contains);
    LongStream.range(1, LAST).forEach(id -> send(site, Telescope.oneMebibyte(id)));
    site.timeline.rest(Duration.ofSeconds(20));
    assertThat(Set.copyOf(askedByVoters)).hasSizeGreaterThanOrEqualTo(3);

    askedByVoters.clear();
    send(site, Telescope.oneMebibyte(LAST));
    site.timeline.rest(Duration.ofSeconds(5));
    assertThat(askedByVoters).isEmpty();
    assertThat(rowsOfAllReplicas(site))
        .isEqualTo(CHARTER.replicas() * LAST * Telescope.oneMebibyte(1).size());
    site.close();
  }

  /** Gets the nodes that some askers call for slices from now on. */
  private static List<Integer> askedForSlices(Site site, IntPredicate askers) {
    boolean[] isFollow = {false};
    List<Integer> asked = new ArrayList<>();
    site.links.onCall =
        (_, request) ->
            isFollow[0] = Links.isNamed(request, "Follow") || Links.isNamed(request, "GetSlices");
    site.links.dropsCalls =
        (from, to) -> {
          if (isFollow[0] && askers.test(from)) {
            asked.add(to);
          }
          return false;
        };
    return asked;
  }

  private static Site settledSite() {
    Site site =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(
                seed ->
                    new Site(
                        new Timeline(seed),
                        map ->
                            map.members().size() == 6
                                ? Placement.found(CHARTER, map.members())
                                : map))
            .filter(it -> it.first.members().size() == 6 && it.maxBacklog > LAST)
            .filter(it -> it.deadAfter.toMinutes() > 1 && it.tiles.flushBytes() >= 1 << 19)
            .findFirst()
            .orElseThrow();
    site.replication = Replication.of(CHARTER.replicas());
    for (Machine machine : site.machines) {
      machine.life.kill();
      site.start(machine);
    }
    site.timeline.rest(Duration.ofSeconds(20));
    return site;
  }

  private static void send(Site site, Exposure exposure) {
    site.insist(
        node -> node.ledger().save(exposure, exposure.id() - 1, false),
        answer -> {
          if (answer instanceof Admission.TooEarly) {
            send(site, exposure);
          }
        });
  }

  private static int rowsOfAllReplicas(Site site) {
    List<Visit> visits = new ArrayList<>();
    for (int shard : site.first.allShards()) {
      for (int node : site.first.replicas().get(shard)) {
        site.ask(
            site.machines.get(node),
            services ->
                services
                    .shards()
                    .read(
                        shard,
                        LAST,
                        () -> false,
                        Runnable::run,
                        it -> it.visits(1, LAST, Integer.MAX_VALUE)),
            visits::addAll,
            Site::expectPassing);
      }
    }
    site.timeline.rest(Duration.ofSeconds(1));
    return visits.stream().mapToInt(Visit::size).sum();
  }
}
