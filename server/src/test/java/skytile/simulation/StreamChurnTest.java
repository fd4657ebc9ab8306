package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Where;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.Selection;
import skytile.publish.range.Selection.Bounds;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Subscriber;

/**
 * Streams of every kind come, pause, leave and resume on a node that lacks some shards, while an
 * owner dies. A row's flux is its key.
 */
class StreamChurnTest {
  private static final int EXPOSURES = 14;
  private static final double MJD = 61_000;

  private record Alert(long id, long objectId, int hash) {}

  private record Condition(String text, IntPredicate passesKey) {}

  private final Site site =
      Site.where(
          it ->
              it.first.members().size() == 5
                  && it.streams.chunkBytes() >= 8192
                  && it.first.shardsOf(0).size() < it.first.charter().shards());
  private final Site.Machine machine = site.machines.getFirst();
  private final double[] times = new double[EXPOSURES + 1];
  private SplittableRandom random;
  private int allRows;

  private final class Reader implements Subscriber {
    final List<Alert> alerts = new ArrayList<>();
    Condition condition = new Condition("", _ -> true);
    StreamPart part = StreamPart.WHOLE;
    long from = 1;
    long until = EXPOSURES;
    double fromMjd;
    long longestPauseNanos = 1;

    OpenStream stream;
    CompletableFuture<?> room;
    long complete;
    boolean hasEnded;

    void open() {
      var bounds =
          new Bounds(
              Optional.of(from),
              Optional.of(fromMjd).filter(mjd -> mjd > 0),
              alerts.isEmpty() ? Optional.empty() : Optional.of(alerts.getLast().id),
              Optional.empty(),
              until,
              Double.POSITIVE_INFINITY,
              true);
      var where = Optional.of(condition.text).filter(text -> !text.isEmpty());
      var selection = new Selection(bounds, part, where.map(Where::parse), true);
      room = new CompletableFuture<>();
      site.ask(
          machine,
          node -> node.streams().open(selection),
          opened -> {
            stream = opened;
            room = CompletableFuture.completedFuture(true);
            opened.deliverTo(this, machine.life);
          },
          this::failed);
    }

    boolean wants(Alert alert) {
      int exposure = (int) Ids.exposureOf(alert.id);
      return exposure >= from
          && exposure <= until
          && times[exposure] >= fromMjd
          && part.inSurveyFrom(Recipe.NEWEST).holds(alert.objectId)
          && condition.passesKey.test(Ids.keyOf(alert.id));
    }

    @Override
    public CompletableFuture<?> room() {
      return room;
    }

    @Override
    public int take(ChunkBytes chunk, int row, int to) {
      assertThat(Ids.exposureOf(chunk.alertId(row))).isGreaterThan(complete);
      alerts.add(
          new Alert(chunk.alertId(row), chunk.objectId(row), Arrays.hashCode(chunk.bytes(row))));
      int draw = random.nextInt(8 + 2 * alerts.size());
      if (draw == 0) {
        stream.close();
        open();
      } else if (draw < 3) {
        CompletableFuture<?> pause = new CompletableFuture<>();
        site.timeline.after(random.nextLong(longestPauseNanos), () -> pause.complete(null));
        room = pause;
      }
      return row + 1;
    }

    @Override
    public void completed(long exposureId) {
      complete = exposureId;
    }

    @Override
    public void ended() {
      hasEnded = true;
    }

    @Override
    public void failed(Throwable why) {
      Site.expectPassing(why);
      open();
    }
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachGetsJustItsShareOfThePlainStream(int seed) {
    random = new SplittableRandom(seed);
    site.timeline.rest(Duration.ofSeconds(30));
    List<Reader> readers = new ArrayList<>(List.of(new Reader()));
    readers.getFirst().open();
    for (int id = 1; id <= EXPOSURES; id++) {
      for (int each = 0; each < 4; each++) {
        readers.add(anyReader(id));
        readers.getLast().open();
      }
      expose(id);
      if (id == EXPOSURES / 2) {
        int lacking =
            site.first.allShards().stream()
                .filter(shard -> !site.first.shardsOf(0).contains(shard))
                .findFirst()
                .orElseThrow();
        site.machines.get(site.first.firstReplica(lacking)).life.kill();
      }
    }
    site.timeline.runUntil(() -> readers.stream().allMatch(it -> it.hasEnded), Duration.ofHours(1));

    assertThat(readers.getFirst().alerts).hasSize(allRows).doesNotHaveDuplicates();
    for (Reader reader : readers) {
      assertThat(reader.hasEnded).isTrue();
      assertThat(reader.alerts)
          .as(reader.condition.text)
          .isEqualTo(readers.getFirst().alerts.stream().filter(reader::wants).toList());
    }
  }

  private Reader anyReader(int nextId) {
    Reader reader = new Reader();
    reader.from = random.nextBoolean() ? nextId : random.nextInt(1, nextId + 1);
    reader.until = random.nextBoolean() ? EXPOSURES : random.nextLong(reader.from, EXPOSURES + 1);
    reader.fromMjd = random.nextInt(6) == 0 ? MJD + random.nextInt(nextId) : 0;
    reader.part = random.nextInt(3) == 0 ? new StreamPart(random.nextInt(2), 2) : reader.part;
    reader.longestPauseNanos = List.of(1, 3, 100).get(random.nextInt(3)) * Timeline.SECOND;
    int some = random.nextInt(2, 30);
    reader.condition =
        switch (random.nextInt(6)) {
          case 0 -> reader.condition;
          case 1 -> new Condition("flux < " + some, key -> key < some);
          case 2 -> new Condition("flux > " + some, key -> key > some);
          case 3 -> new Condition("flux % " + some + ".5 = 0", key -> key % (2 * some + 1) == 0);
          default -> new Condition("cone(%s, 0, 60)".formatted(ra(some)), key -> key == some);
        };
    return reader;
  }

  private static double ra(int key) {
    return 10 + key * 0.25;
  }

  private void expose(int id) {
    times[id] = MJD + id - (random.nextInt(5) == 0 ? 3.5 : 0);
    int rows = List.of(0, 40, 300, 1100).get(random.nextInt(4));
    allRows += rows;
    Exposure exposure = Exposure.blank(id, times[id], Band.R, rows);
    for (int row = 0; row < rows; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = ra(row);
      exposure.flux()[row] = row;
    }
    CompletableFuture<Object> saved = new CompletableFuture<>();
    site.insist(node -> node.ledger().save(exposure, id - 1, true), saved::complete);
    site.timeline.runUntil(saved::isDone, Duration.ofMinutes(5));
    site.timeline.rest(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 300 : 30_000)));
  }
}
