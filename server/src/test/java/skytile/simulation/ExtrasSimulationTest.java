package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.ClusterMap;
import skytile.exposure.Column;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.LightCurves;
import skytile.exposure.RandomColumns;
import skytile.exposure.Rider;
import skytile.node.Services;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Terms;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;

/**
 * Columns are declared while a cluster and a mirror are under faults. Every replica, that mirror
 * and one that starts late must end with just the values that were sent, and each exposure must be
 * read back from the shards as it was saved.
 */
class ExtrasSimulationTest {
  private static final int EXPOSURES = 24;
  private static final Duration PROMISE = Duration.ofMinutes(2);

  @Test
  void everyCopyEndsWithTheValuesThatWereSent() {
    long from = Long.getLong("simulation.from", 0);
    int seeds = Integer.getInteger("simulation.extrasSeeds", 24);
    List<Boolean> copied =
        LongStream.range(from, from + seeds).parallel().mapToObj(Survey::run).toList();
    assertThat(Collections.frequency(copied, true))
        .as("seeds in which a mirror copied pages")
        .isGreaterThanOrEqualTo(seeds / 4);
  }

  private static final class Survey {
    private final Timeline timeline;
    private final Site site;
    private final List<Exposure> exposures = new ArrayList<>();
    private final List<List<Column>> editions = new ArrayList<>();
    private final Map<Long, String> sent = new HashMap<>();
    private int declared;
    private int saved;

    Survey(Timeline timeline, long seed) {
      this.timeline = timeline;
      site = new Site(timeline);
      RandomColumns columns = new RandomColumns(seed);
      for (Exposure plain : new Telescope(site, EXPOSURES).exposures) {
        Exposure exposure = columns.next(plain);
        exposures.add(exposure);
        editions.add(columns.declared());
        for (int row = 0; row < exposure.size(); row++) {
          sent.put(exposure.alertId(row), RandomColumns.describe(exposure.extras(), row));
        }
      }
    }

    static boolean run(long seed) {
      Timeline timeline = new Timeline(seed);
      try {
        return NodeLogs.heard(timeline, () -> new Survey(timeline, seed).play());
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(
            "seed " + seed + " failed: " + e.getMessage() + "\n" + timeline.story(), e);
      }
    }

    private boolean play() {
      SimulatedMirror early = SimulatedMirror.of(site, 2);
      Faults faults = new Faults(site, new FileAudit(site));
      early.strikeAtRandom();
      sendNext();
      timeline.rest(Duration.ofSeconds(EXPOSURES));
      faults.heal();
      early.heal();
      assertThat(timeline.runUntil(() -> saved == EXPOSURES, PROMISE)).as("all are saved").isTrue();
      timeline.rest(Duration.ofSeconds(60));

      List<SimulatedMirror> mirrors = List.of(early, SimulatedMirror.of(site, 2));
      ClusterMap map = await(() -> fromNode(site.any(), node -> node.ledger().freshMap()));
      checkReplicas(map);
      exposures.forEach(this::checkIsReadBack);
      mirrors.forEach(mirror -> checkMirror(mirror, map));
      boolean copied = mirrors.stream().anyMatch(SimulatedMirror::hasCopiedPages);
      mirrors.forEach(SimulatedMirror::close);
      site.close();
      return copied;
    }

    /** Declares the next exposure's columns one by one, and then saves it. */
    private void sendNext() {
      if (saved == EXPOSURES) {
        return;
      }
      List<Column> edition = editions.get(saved);
      if (declared < edition.size()) {
        Rider rider = new Rider.NewColumn(edition.get(declared++));
        site.insist(node -> node.ledger().add(rider), _ -> sendNext());
        return;
      }
      Exposure next = exposures.get(saved);
      long previous = saved == 0 ? 0 : exposures.get(saved - 1).id();
      Terms terms = new Terms(edition, Optional.empty(), Optional.empty());
      site.insist(
          node -> node.ledger().save(next, previous, false, terms),
          answer -> {
            if (!(answer instanceof Admission.Backlogged)) {
              assertThat(answer)
                  .isInstanceOfAny(Admission.Saved.class, Admission.AlreadySaved.class);
              saved++;
            }
            timeline.after(300 * MILLI, this::sendNext);
          });
    }

    private void checkIsReadBack(Exposure saved) {
      ExposureRecord row = ExposureRecord.of(saved, 0);
      Exposure read = await(() -> fromNode(site.any(), node -> node.storedExposures().read(row)));
      assertThat(read)
          .usingRecursiveComparison()
          .withComparatorForType(Float::compare, Float.class)
          .isEqualTo(saved);
    }

    private void checkReplicas(ClusterMap map) {
      Map<Long, String> found = new HashMap<>();
      for (int shard : map.allShards()) {
        List<Map<Long, String>> replicas = new ArrayList<>();
        for (int node : map.replicas().get(shard)) {
          replicas.add(
              await(
                  () ->
                      fromNode(
                          site.machines.get(node),
                          it ->
                              it.shards()
                                  .read(
                                      shard, lastId(), () -> false, Runnable::run, Survey::all))));
        }
        assertThat(replicas).as("shard " + shard).containsOnly(replicas.getFirst());
        found.putAll(replicas.getFirst());
      }
      assertThat(found).isEqualTo(sent);
    }

    private void checkMirror(SimulatedMirror mirror, ClusterMap map) {
      assertThat(
              timeline.runUntil(
                  () ->
                      mirror.isRunning()
                          && mirror.mirror().ledger().lastWatermarks().lastPublished() == lastId(),
                  PROMISE))
          .as("a mirror catches up")
          .isTrue();
      Map<Long, String> found = new HashMap<>();
      Consumer<ShardPages.CurvePage> add = page -> found.putAll(byDetection(page.curves()));
      for (int shard : map.allShards()) {
        await(
            () ->
                ShardCopy.lightCurves(
                        ShardCopy.from(mirror.mirror().replicas()),
                        Runnable::run,
                        shard,
                        lastId(),
                        add)
                    .thenApply(_ -> true));
      }
      assertThat(found).isEqualTo(sent);
    }

    private long lastId() {
      return exposures.getLast().id();
    }

    private <T> CompletableFuture<T> fromNode(
        Site.Machine machine, Function<Services, CompletableFuture<T>> request) {
      CompletableFuture<T> answer = new CompletableFuture<>();
      site.ask(machine, request, answer::complete, answer::completeExceptionally);
      return answer;
    }

    private <T> T await(Supplier<CompletableFuture<T>> request) {
      List<T> answers = new ArrayList<>();
      insist(request, answers);
      assertThat(timeline.runUntil(() -> !answers.isEmpty(), PROMISE)).as("a read ends").isTrue();
      return answers.getFirst();
    }

    private <T> void insist(Supplier<CompletableFuture<T>> request, List<T> answers) {
      Futures.listen(
          request.get(), answers::add, _ -> timeline.after(SECOND, () -> insist(request, answers)));
    }

    private static Map<Long, String> all(ShardStore store) {
      long[] objects = store.anchors(new long[] {0, Long.MAX_VALUE}, Integer.MAX_VALUE);
      return byDetection(store.lightCurves(objects));
    }

    private static Map<Long, String> byDetection(LightCurves curves) {
      Map<Long, String> extras = new HashMap<>();
      var record = new DetectionCodec.Reader(curves.bytes(), 0, curves.bytes().length);
      for (int row = 0; record.next(); row++) {
        extras.put(record.id(), RandomColumns.describe(curves.extras(), row));
      }
      return extras;
    }
  }
}
