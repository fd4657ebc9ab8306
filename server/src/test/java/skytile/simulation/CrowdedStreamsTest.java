package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.SimulatedSocket.NEVER;
import static skytile.simulation.SimulatedSocket.STALL_NANOS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.filter.Where;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.Framing;
import skytile.world.KnownBug;

/** Many readers on a node whose budgets hold one listing, and less than one full block. */
class CrowdedStreamsTest {
  private final Site site =
      Site.where(each -> each.machines.size() == 1 && each.streams.chunkBytes() == 32_768);
  private final Site.Machine machine = site.machines.getFirst();
  private long last;

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 1500})
  void aReaderIsNeverCutForThoseThatDoNotReadWhetherOrNotTheirStreamsAreOver(int rows) {
    expose(rows);
    byte[] alone = finish(open(1, "", () -> 0));
    List<SimulatedSocket> stalled =
        IntStream.range(0, 10).mapToObj(_ -> open(1, "", () -> NEVER)).toList();
    assertThat(finish(open(1, "", () -> 0))).isEqualTo(alone);
    assertThat(stalled).noneMatch(reader -> reader.wasCut);
  }

  @Test
  void aReaderFromElsewhereNeedNotOutlastThoseThatDoNotRead() {
    expose(6000);
    List<SimulatedSocket> stalled =
        IntStream.range(0, 40).mapToObj(_ -> open(1, "", () -> NEVER)).toList();
    SimulatedSocket prompt = open(1, "", () -> 0);
    prompt.address = "another";
    site.timeline.rest(Duration.ofSeconds(15));
    assertThat(prompt.closed).isCompleted();
    assertThat(prompt.wasCut).isFalse();
    assertThat(stalled).noneMatch(reader -> reader.wasCut);
  }

  @Test
  void norNeedOneFromTheirOwnAddress() {
    expose(6000);
    byte[] alone = finish(open(1, "", () -> 0));
    for (int stalled = 0; stalled < 60; stalled++) {
      // Its socket takes the header, so it shows as stalled only once it has been given a block.
      AtomicBoolean isFirst = new AtomicBoolean(true);
      open(1, "", () -> isFirst.getAndSet(false) ? 0 : NEVER);
    }
    SimulatedSocket prompt = open(1, "", () -> 0);
    site.timeline.rest(Duration.ofSeconds(15));
    assertThat(prompt.closed).isCompleted();
    assertThat(finish(prompt)).isEqualTo(alone);
  }

  /** A socket's buffers hide a slow reader's progress, so it looks stalled between its writes. */
  @ParameterizedTest
  @ValueSource(ints = {150, 1500})
  void nobodyIsCutForTheMemoryThatSlowAndStalledReadersWouldHold(int rows) {
    expose(rows);
    byte[] alone = finish(open(1, "", () -> 0));
    List<SimulatedSocket> slow =
        IntStream.range(0, 5).mapToObj(_ -> open(1, "", () -> 3 * STALL_NANOS)).toList();
    List<SimulatedSocket> stalled =
        IntStream.range(0, 30).mapToObj(_ -> open(1, "", () -> NEVER)).toList();
    slow.forEach(reader -> assertThat(finish(reader)).isEqualTo(alone));
    for (SimulatedSocket reader : stalled) {
      reader.pauseNanos = () -> 0;
      reader.take();
      assertThat(finish(reader)).isEqualTo(alone);
    }
    assertThat(machine.services.streams().openStreams()).isZero();
  }

  @Test
  void readersAtDifferentExposuresWaitForTheirListings() {
    IntStream.range(0, 8).forEach(_ -> expose(1100));
    Set<Long> listed = new HashSet<>();
    CompletableFuture<?> gate = new CompletableFuture<>();
    OwnerCalls.intercept(
        machine,
        call -> {
          listed.add(call.first());
          return gate;
        });

    List<SimulatedSocket> readers = new ArrayList<>();
    for (long id = 1; id <= last; id++) {
      readers.add(open(id, id, "", () -> 0));
    }
    site.timeline.rest(Duration.ofSeconds(2));
    assertThat(listed).as("one in each lane").hasSizeBetween(1, 2);
    gate.complete(null);
    readers.forEach(reader -> assertThat(finish(reader).length).isGreaterThan(1100 * 50));
  }

  /** Pauses of over a second make streams give their turns back, and drop what they had picked. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyReaderOfACrowdGetsTheBytesThatItWouldGetAlone(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    IntStream.range(0, 7)
        .forEach(_ -> expose(random.nextInt(3) == 0 ? 40 : random.nextInt(1001, 3000)));
    Map<SimulatedSocket, byte[]> expected = new HashMap<>();
    List<SimulatedSocket> crowd = new ArrayList<>();
    List<Runnable> starts = new ArrayList<>();
    for (int reader = 0; reader < 12; reader++) {
      long from = random.nextLong(1, last);
      String where = List.of("", "alertId % 3 > 0", "alertId % 97 = 0").get(reader % 3);
      byte[] alone = finish(open(from, where, () -> 0));
      long longest = random.nextBoolean() ? Timeline.MILLI : STALL_NANOS - Timeline.MILLI;
      starts.add(
          () -> {
            crowd.add(open(from, where, () -> random.nextLong(longest)));
            expected.put(crowd.getLast(), alone);
          });
    }
    starts.forEach(Runnable::run);
    crowd.forEach(reader -> assertThat(finish(reader)).isEqualTo(expected.get(reader)));
    assertThat(machine.services.streams().openStreams()).isZero();
  }

  /** Were they opened on the control thread, all that is there would wait for the whole crowd. */
  @Test
  void clientsTakeTurnsAtOpeningStreams() {
    IntStream.range(0, 8).forEach(_ -> expose(10));
    machine.life.shareOneSender(10 * Timeline.MILLI);
    var all =
        new Selection(Selection.Bounds.between(1, 1), StreamPart.WHOLE, Optional.empty(), true);
    List<String> opened = new ArrayList<>();
    for (int each = 0; each <= 50; each++) {
      String address = each < 50 ? "crowd" : "another";
      site.ask(
          machine,
          node -> node.streams().open(all, Holder.pinned(new Origin(address, ""))),
          _ -> opened.add(address),
          Site::expectPassing);
    }
    site.timeline.rest(Duration.ofSeconds(5));

    assertThat(opened).hasSize(51);
    assertThat(opened.indexOf("another")).isLessThan(10);
  }

  /** Readers that resume after a cut, and know no other rule, would have it from another node. */
  @Test
  @KnownBug(value = "slow-outward-link-starves-stock-readers", fails = "Expecting all elements of")
  void aNodeWhoseWritesAllCrawlSendsItsReadersAwayWithinTheMinute() {
    expose(1100);
    List<SimulatedSocket> readers =
        IntStream.range(0, 2)
            .mapToObj(_ -> open(1, "alertId % 97 = 0", () -> 100 * Timeline.SECOND))
            .toList();
    site.timeline.rest(Duration.ofSeconds(60));
    assertThat(readers).allMatch(reader -> reader.closed.isDone());
  }

  private void expose(int rows) {
    Exposure exposure = Exposure.blank(++last, 61_000.0 + last, Band.R, rows);
    for (int row = 0; row < rows; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * 0.02;
    }
    site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), _ -> {});
    site.timeline.rest(Duration.ofSeconds(30));
  }

  private SimulatedSocket open(long from, String where, LongSupplier pauseNanos) {
    return open(from, last, where, pauseNanos);
  }

  private SimulatedSocket open(long from, long until, String where, LongSupplier pauseNanos) {
    Selection selection =
        new Selection(
            Selection.Bounds.between(from, until),
            StreamPart.WHOLE,
            Optional.of(where).filter(text -> !text.isEmpty()).map(Where::parse),
            true);
    SimulatedSocket reader = new SimulatedSocket(machine.life, pauseNanos);
    var format = new AvroContainer("null", false, false);
    site.insist(
        node -> node.streams().open(selection, reader),
        stream ->
            machine
                .services
                .sender()
                .connect(stream, _ -> format, new Framing(false, 0, 1), reader));
    site.timeline.rest(Duration.ofMillis(20));
    return reader;
  }

  private byte[] finish(SimulatedSocket reader) {
    for (int second = 0; second < 1000 && !reader.closed.isDone(); second++) {
      site.timeline.rest(Duration.ofSeconds(1));
    }
    assertThat(reader.closed).isCompleted();
    assertThat(reader.wasCut).isFalse();
    return reader.bytes.toByteArray();
  }
}
