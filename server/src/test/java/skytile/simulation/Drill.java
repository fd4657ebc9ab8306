package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import skytile.cluster.ClusterMap;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.node.Services;
import skytile.save.access.ClusterStatus;
import skytile.save.ledger.Admission;
import skytile.simulation.Site.Machine;

/**
 * A settled site whose rows and decisions all go as files, and a client of one of its followers.
 */
final class Drill implements AutoCloseable {
  final Site site;
  final Machine leader;
  final List<Machine> followers;
  Machine client;

  Drill(int founders) {
    this(founders, _ -> true);
  }

  Drill(int founders, Predicate<Site> fits) {
    this(founders, 0, fits);
  }

  Drill(int founders, int leastMachines, Predicate<Site> fits) {
    this(founders, leastMachines, 0, fits);
  }

  Drill(int founders, int leastMachines, int leastShards, Predicate<Site> fits) {
    site =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(seed -> new Site(new Timeline(seed), leastMachines, leastShards))
            .filter(it -> it.first.members().size() == founders && it.maxBacklog > 10)
            .filter(it -> it.files.inlineBytes() == 0 && fits.test(it))
            .findFirst()
            .orElseThrow();
    rest(20);
    leader = site.machines.get(site.log.leader().orElseThrow());
    followers = site.machines.stream().limit(founders).filter(it -> !it.equals(leader)).toList();
    client = followers.isEmpty() ? leader : followers.getFirst();
  }

  static Exposure small(long id) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, 1);
    exposure.ra()[0] = 10;
    return exposure;
  }

  /** It has detections in every shard. */
  static Exposure allSky(long id) {
    return allSky(id, 3000);
  }

  static Exposure allSky(long id, int rows) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, rows);
    for (int row = 0; row < exposure.size(); row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = row * 137.5 % 360;
      exposure.dec()[row] = -80 + 160.0 * row / exposure.size();
    }
    return exposure;
  }

  Object send(long id) {
    return ask(node -> node.ledger().save(small(id), id - 1, false));
  }

  void save(long id) {
    assertThat(send(id)).isInstanceOf(Admission.Saved.class);
  }

  boolean publishesWithin(long id, int seconds) {
    return site.timeline.runUntil(
        () -> client.services.ledger().lastWatermarks().lastPublished() >= id,
        Duration.ofSeconds(seconds));
  }

  ClusterStatus status() {
    return (ClusterStatus) ask(node -> node.ledger().status());
  }

  ClusterStatus.Node statusOf(Machine machine) {
    return status().nodes().get(machine.member.id());
  }

  ClusterMap map() {
    return (ClusterMap) ask(node -> node.ledger().freshMap());
  }

  /** Those of one shard, among the shards that none of these nodes holds. */
  List<Integer> replicasWithFewestVotes(Set<Integer> without) {
    return site.first.replicas().stream()
        .filter(nodes -> nodes.stream().noneMatch(without::contains))
        .min(
            Comparator.comparingLong(
                nodes -> nodes.stream().filter(site.first.voters()::contains).count()))
        .orElseThrow();
  }

  /** The answer, or the failure. */
  <T> Object ask(Function<Services, CompletableFuture<T>> request) {
    List<Object> outcome = new ArrayList<>();
    site.ask(client, request, outcome::add, outcome::add);
    site.timeline.runUntil(() -> !outcome.isEmpty(), Duration.ofSeconds(15));
    return outcome.getFirst();
  }

  void restart(Machine machine, Runnable whileDown) {
    machine.life.kill();
    whileDown.run();
    site.start(machine);
  }

  void rest(int seconds) {
    site.timeline.rest(Duration.ofSeconds(seconds));
  }

  @Override
  public void close() {
    site.close();
  }
}
