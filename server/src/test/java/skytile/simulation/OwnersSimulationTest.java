package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.AlertField;
import skytile.alert.HeadReader;
import skytile.alert.ObjectState;
import skytile.alert.Recipe;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.owner.AlertKeys;
import skytile.owner.AlertSource;
import skytile.owner.BuiltAlerts;
import skytile.owner.Heads;
import skytile.owner.ListScope;
import skytile.owner.LiveWaits;
import skytile.owner.PagedHeads;
import skytile.owner.StreamPart;
import skytile.owner.TileOwners;
import skytile.save.ledger.Admission;
import skytile.sky.Position;

/** A stare with coverage, whose live alerts are held against walked look-ups while owners die. */
class OwnersSimulationTest {
  private static final int STARS = 24;
  private static final Recipe RECIPE = Recipe.of(Recipe.NEWEST);
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  private Site site;
  private double mjd = 61_000;

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void liveAlertsAreThoseOfAWalkAndComeSoonWhileOwnersDie(int nth) {
    site =
        Site.allWhere(it -> it.first.members().size() >= 3 && it.deadAfter.toMinutes() > 1)
            .skip(nth)
            .findFirst()
            .orElseThrow();
    site.timeline.rest(Duration.ofSeconds(30));
    long id = 1;
    for (; id <= ObjectState.LEAST_HISTORY + 20; id++) {
      expose(id);
    }
    for (int death = 0; death < 3; death++) {
      Site.Machine victim = site.any();
      for (int visit = 0; visit < 8; visit++, id++) {
        expose(id);
        site.timeline.rest(Duration.ofSeconds(10));
        if (visit == 4) {
          victim.life.kill();
        }
        List<Site.Machine> others =
            site.machines.stream().filter(it -> !it.equals(victim)).toList();
        check(others.get(site.timeline.random.nextInt(others.size())), id);
      }
      site.start(victim);
    }
  }

  @Test
  void theFirstSubscriberOfAStareFindsItsStatesMade() {
    site = Site.where(it -> it.first.members().size() == 3);
    for (long id = 1; id <= 260; id++) {
      expose(id, 61_000 + id / 1e4);
    }
    site.timeline.rest(Duration.ofSeconds(10));
    MeterRegistry meters = new SimpleMeterRegistry();
    Metrics.addRegistry(meters);
    try {
      expose(261, 61_000.1);
      site.timeline.runUntil(
          () -> site.any().services.ledger().decided().last() == 261, LONGEST_WAIT);
      check(site.machines.getFirst(), 261);
    } finally {
      Metrics.removeRegistry(meters);
    }

    assertThat(meters.counter("skytile.owner.heads", "from", "state").count()).isGreaterThan(12);
  }

  @Test
  void shardsOutsideAScopeAreAskedOnlyUntilTheExposureIsKnownToBePublished() {
    site = Site.where(it -> it.machines.size() == 1 && it.first.charter().shards() > 1);
    expose(1);
    var node = site.machines.getFirst().services;
    Life life = site.machines.getFirst().life;
    Peers owner = new Peers(node.peers().self(), List.of(), life, new Unplugged());
    new AlertSource(life.world(), owner, node.shards());
    List<Integer> asked = new ArrayList<>();
    node.peers()
        .handle(
            AlertSource.ListAlerts.class,
            request -> {
              asked.add(request.shards().size());
              return owner.call(owner.self(), request);
            });
    AtomicLong published = new AtomicLong();
    var owners =
        new TileOwners(
            life.world(),
            node.replicas(),
            node.ledger()::map,
            published::get,
            new LiveWaits(life::nanoTime, life));
    Function<ListScope, AlertKeys> list =
        scope -> {
          asked.clear();
          var listed = owners.list(1, 1, RECIPE, scope, true);
          site.timeline.rest(Duration.ofSeconds(30));
          return AlertKeys.merge(listed.resultNow());
        };
    long star = list.apply(ListScope.ALL).objectIds()[0];
    ListScope one = new ListScope(StreamPart.WHOLE, List.of(star, star + 1));

    assertThat(list.apply(one).objectIds()).containsOnly(star);
    assertThat(asked).containsExactly(site.first.charter().shards());
    published.set(1);
    assertThat(list.apply(one).objectIds()).containsOnly(star);
    assertThat(asked).containsExactly(1);
  }

  @Test
  void noHeadCrossesALinkToFetchAShortHistory() {
    site =
        Site.where(
            it ->
                it.first.members().size() > it.first.charter().replicas()
                    && it.first.has(FeatureLevel.CORRECTIONS));
    for (long id = 1; id <= 8; id++) {
      expose(id);
    }
    site.timeline.rest(Duration.ofSeconds(30));
    List<AlertSource.Order> crossed = new ArrayList<>();
    for (Site.Machine server : site.machines.subList(0, site.first.members().size())) {
      for (Site.Machine machine : site.machines) {
        Peers peers = machine.services.peers();
        Peers owner = new Peers(peers.self(), List.of(), machine.life, new Unplugged());
        new AlertSource(machine.life.world(), owner, machine.services.shards());
        peers.handle(
            AlertSource.BuildAlerts.class,
            request -> {
              crossed.addAll(machine.equals(server) ? List.of() : request.orders());
              return owner.call(owner.self(), request);
            });
      }
      checkAgainstWalks(server, 8);
    }

    assertThat(crossed).isNotEmpty().allMatch(it -> it.onlyRecords() && it.heads().length == 0);
  }

  private void check(Site.Machine server, long id) {
    Heads heads = checkAgainstWalks(server, id);
    var columns = HeadReader.decode(RECIPE.schema(), heads.bytes(), heads.size());
    assertThat(Arrays.stream(columns.longs(AlertField.N_HISTORY)))
        .anyMatch(it -> it > ObjectState.LEAST_HISTORY);
    assertThat(Arrays.stream(columns.doubles(AlertField.LAST_LIMIT_MJD))).anyMatch(it -> it > 0);
  }

  private Heads checkAgainstWalks(Site.Machine server, long id) {
    var world = server.life.world();
    var waits = new LiveWaits(world.loop()::nanoTime, world.delivery());
    var owners =
        new TileOwners(
            world, server.services.replicas(), server.services.ledger()::map, () -> 0, waits);
    CompletableFuture<Heads> heads =
        owners.pages(id, id, RECIPE, ListScope.ALL, true).thenApply(PagedHeads::all);
    CompletableFuture<BuiltAlerts> whole = heads.thenCompose(it -> owners.whole(it, true, false));
    site.timeline.rest(LONGEST_WAIT);
    assertThat(whole).as("exposure %s", id).isCompleted();

    AlertKeys keys = heads.join().keys();
    CompletableFuture<BuiltAlerts> behind =
        owners.heads(keys, RECIPE, false).thenCompose(it -> owners.whole(it, false, true));
    var walked =
        IntStream.range(0, keys.size())
            .mapToObj(row -> owners.build(keys.objectIds()[row], keys.alertIds()[row], RECIPE))
            .toList();
    site.timeline.rest(LONGEST_WAIT);
    var expected = walked.stream().map(it -> ByteBuffer.wrap(it.resultNow().bytes(0))).toList();
    assertThat(bytes(whole.join())).isNotEmpty().isEqualTo(expected);
    assertThat(bytes(behind.resultNow())).isEqualTo(expected);
    return heads.join();
  }

  private void expose(long id) {
    expose(id, Double.NaN);
  }

  /** Without a time, it picks one, which may lie before the last. */
  private void expose(long id, double givenMjd) {
    SplittableRandom random = site.timeline.random;
    int[] seen = IntStream.range(0, STARS).filter(_ -> random.nextInt(8) > 0).toArray();
    mjd += random.nextDouble(1.5);
    double time = random.nextInt(12) == 0 ? mjd - 4 : mjd;
    Exposure rows =
        Exposure.blank(
            id,
            Double.isNaN(givenMjd) ? time : givenMjd,
            Band.ofCode(random.nextInt(2)),
            seen.length);
    for (int row = 0; row < seen.length; row++) {
      rows.keys()[row] = row;
      rows.ra()[row] = 10 + seen[row] * 0.02;
      rows.dec()[row] = seen[row] % 5 * 0.1;
      rows.flux()[row] = (float) random.nextGaussian(1000, 300);
      rows.fluxErr()[row] = 100;
    }
    double east = random.nextDouble(10.2, 10.6);
    List<Position> corners =
        List.of(
            new Position(9.9, -0.1),
            new Position(east, -0.1),
            new Position(east, 0.5),
            new Position(9.9, 0.5));
    Exposure exposure = rows.with(Coverage.of(List.of(new Coverage.Chip(0, (float) id, corners))));
    List<Object> answers = new ArrayList<>();
    site.insist(node -> node.ledger().save(exposure, id - 1, true), answers::add);
    while (answers.isEmpty()) {
      site.timeline.rest(Duration.ofMillis(500));
    }
    assertThat(answers)
        .singleElement()
        .isInstanceOfAny(Admission.Saved.class, Admission.AlreadySaved.class);
  }

  /** Of lists without twins. */
  private static List<ByteBuffer> bytes(BuiltAlerts built) {
    var alerts = built.bytes();
    var each =
        IntStream.range(0, alerts.size())
            .mapToObj(row -> ByteBuffer.wrap(alerts.bytes(row)))
            .toList();
    alerts.release();
    return each;
  }
}
