package skytile.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.SimulatedSocket.NEVER;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.AlertSchema;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.filter.Filter;
import skytile.filter.Watchlist;
import skytile.filter.Where;
import skytile.limit.StreamLimits;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.publish.send.ArrowStream;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.Framing;
import skytile.publish.send.JsonLines;
import skytile.publish.send.StreamFormat;
import skytile.publish.send.StreamSender;
import skytile.save.access.ClusterStatus;
import skytile.world.Futures;

/** From alerts to sockets: dropped blocks, progress marks, and the node's own lateness. */
class StreamSendingTest {
  private static final Framing ALONE = new Framing(false, 0, 1);
  private static final int BUDGET_BYTES = 3 << 20;

  private record Asked(
      Optional<Filter> filter, Function<AlertSchema, StreamFormat> formats, Framing framing) {}

  private final Site site =
      Site.where(each -> each.machines.size() == 1 && each.streams.chunkBytes() == 32_768);
  private final Site.Machine machine = site.machines.getFirst();
  private StreamSender sender = machine.services.sender();
  private long last;

  /** Those that never read make the node drop what the others have yet to send, again and again. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aReaderWhoseBlocksAreDroppedGetsTheSameBytes(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    IntStream.range(0, 3).forEach(_ -> expose(random.nextInt(600, 1400), Duration.ofSeconds(5)));
    readThroughDrops(List.of(draw(seed, random), draw(0, random)), random);
    assertThat(sender.rewinds()).isPositive();
  }

  @Test
  void soDoesOneThatStopsInsideALongAlert() {
    expose(17_000, 0, Duration.ofSeconds(20));
    expose(2, 0, Duration.ofSeconds(5));
    Optional<Filter> twoLong = Optional.of(Where.parse("nHistory > 16384"));
    readThroughDrops(
        List.of(
            new Asked(twoLong, _ -> AvroContainer.PLAIN, ALONE),
            new Asked(twoLong, schema -> new JsonLines(schema, false, false), ALONE)),
        new SplittableRandom(1));
  }

  @Test
  void soDoesOneThatStopsAmongManyMatches() {
    makeRoomForThousands(); // and so for these watchlists
    expose(700, Duration.ofSeconds(5));
    String cones = "ra,dec,name\n" + ("10,0," + "n".repeat(500) + "\n").repeat(1500);
    Optional<Filter> list =
        Optional.of(Watchlist.read(cones.getBytes(US_ASCII), OptionalDouble.of(400), true));
    readThroughDrops(
        List.of(
            new Asked(list, _ -> new AvroContainer("deflate", false, true), ALONE),
            new Asked(list, _ -> new AvroContainer("null", false, true), new Framing(false, 0, 2)),
            new Asked(list, schema -> new ArrowStream(schema, false, false, true), ALONE),
            new Asked(list, schema -> new JsonLines(schema, false, true), ALONE)),
        new SplittableRandom(1));
    assertThat(sender.rewinds()).isPositive();
  }

  private void readThroughDrops(List<Asked> asked, SplittableRandom random) {
    List<byte[]> expected = asked.stream().map(it -> finish(open(it, last, () -> 0))).toList();
    assertThat(expected).allMatch(bytes -> bytes.length > 10_000);

    sender = new StreamSender(machine.life.world(), BUDGET_BYTES, 1, 100);
    List<SimulatedSocket> readers = asked.stream().map(it -> open(it, last, () -> NEVER)).toList();
    readers.forEach(
        it -> it.roomBytes = () -> 1 + random.nextInt(random.nextBoolean() ? 30 : 150_000));
    for (int round = 0; round < 6; round++) {
      for (int write = random.nextInt(3); write >= 0; write--) {
        readers.forEach(SimulatedSocket::take);
        site.timeline.rest(Duration.ofMillis(random.nextInt(600)));
      }
      List<SimulatedSocket> flood = Stream.generate(this::hoard).limit(8).toList();
      assertThat(sender.unsentBytes()).isBetween(1L, (long) BUDGET_BYTES);
      assertThat(flood).noneMatch(it -> it.wasCut);
      flood.forEach(SimulatedSocket::abort);
    }
    for (SimulatedSocket reader : readers) {
      reader.pauseNanos = () -> 0;
      reader.take();
      assertThat(finish(reader)).isEqualTo(expected.get(readers.indexOf(reader)));
    }
    assertThat(sender.unsentBytes()).isZero();
  }

  @Test
  void blocksEndAtTheSameAlertsThoughNoMemoryHoldsThemAllUnfinished() {
    expose(1500, Duration.ofSeconds(5));
    Asked asked = new Asked(Optional.empty(), _ -> AvroContainer.PLAIN, ALONE);
    byte[] alone = finish(open(asked, last, () -> 0));
    sender = new StreamSender(machine.life.world(), 600_000, 1, 100);
    List<SimulatedSocket> crowd =
        Stream.generate(() -> new SimulatedSocket(machine.life, () -> 0)).limit(30).toList();
    crowd.forEach(reader -> connect(asked, 1, last, reader));
    crowd.forEach(reader -> assertThat(finish(reader)).isEqualTo(alone));
    assertThat(sender.rewinds()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate", "zstandard"})
  void aLaterMarkStandsForEarlierOnesAndTheLastComesSoon(String codec) throws IOException {
    makeRoomForThousands();
    Asked asked = new Asked(Optional.empty(), _ -> new AvroContainer(codec, true, false), ALONE);
    SimulatedSocket reader = open(asked, Long.MAX_VALUE, () -> 0);
    Asked quiet = new Asked(Optional.of(Where.parse("snr > 9")), asked.formats, ALONE);
    List<SimulatedSocket> others =
        Stream.generate(() -> open(quiet, Long.MAX_VALUE, () -> 0)).limit(300).toList();
    exposeQuickly(40);
    site.timeline.rest(Duration.ofSeconds(1));
    List<GenericRecord> records = records(reader.bytes.toByteArray());
    assertThat(records).filteredOn(it -> it.hasField("alertId")).hasSize(41);
    // One follows each alert, one is at the start, and one may be a heartbeat.
    assertThat(records.stream().filter(it -> it.hasField("padding")).count()).isBetween(42L, 43L);
    assertThat(records.getLast().get("completeThrough")).isEqualTo(last);
    site.timeline.rest(Duration.ofSeconds(1));
    List<GenericRecord> marks = records(others.getLast().bytes.toByteArray());
    assertThat(marks.size()).isLessThanOrEqualTo(6);
    assertThat(marks.getLast().get("completeThrough")).isEqualTo(last);
  }

  /** Without turns, each would get a mark every half second. */
  @Test
  void onABusyNodeMarksWithoutAlertsWaitTheirTurn() throws IOException {
    makeRoomForThousands();
    sender = new StreamSender(machine.life.world(), 64 << 20, 1, 7);
    Asked quiet =
        new Asked(
            Optional.of(Where.parse("snr > 9")),
            _ -> new AvroContainer("null", true, false),
            ALONE);
    List<SimulatedSocket> crowd =
        Stream.generate(() -> open(quiet, Long.MAX_VALUE, () -> 0)).limit(300).toList();
    exposeQuickly(80);
    site.timeline.rest(Duration.ofSeconds(6)); // the stated bound

    for (SimulatedSocket reader : crowd) {
      List<GenericRecord> marks = records(reader.bytes.toByteArray());
      assertThat(marks.size()).isLessThanOrEqualTo(6); // one may be a heartbeat
      assertThat(marks.getLast().get("completeThrough")).isEqualTo(last);
    }
  }

  @Test
  void aBusyNodeWritesSeveralExposuresAtOnceAndEndsItsStreamsInTurn() throws IOException {
    makeRoomForThousands();
    Asked asked = new Asked(Optional.empty(), _ -> new AvroContainer("null", true, false), ALONE);
    Asked quiet = new Asked(Optional.of(Where.parse("snr > 9")), asked.formats, ALONE);
    sender = new StreamSender(machine.life.world(), 64 << 20, 1, 100);
    List<SimulatedSocket> crowd =
        Stream.generate(() -> open(asked, 41, () -> 0)).limit(40).toList();
    List<SimulatedSocket> others =
        Stream.generate(() -> open(quiet, 41, () -> 0)).limit(260).toList();
    List<Long> endNanos = new ArrayList<>();
    Stream.concat(crowd.stream(), others.stream())
        .forEach(it -> Futures.whenDone(it.closed, () -> endNanos.add(machine.life.nanoTime())));
    crowd.forEach(reader -> reader.writes = 0);
    long startNanos = machine.life.nanoTime();
    exposeQuickly(40);
    site.timeline.rest(Duration.ofSeconds(1));

    long millis = (machine.life.nanoTime() - startNanos) / Timeline.MILLI;
    assertThat(crowd.stream().mapToLong(it -> it.writes).sum())
        .isLessThanOrEqualTo(Math.min(275 + millis / 10, crowd.size() * 20L));
    for (SimulatedSocket reader : crowd) {
      List<GenericRecord> records = records(reader.bytes.toByteArray());
      assertThat(records).filteredOn(it -> it.hasField("alertId")).hasSize(41);
      assertThat(records.getLast().get("completeThrough")).isEqualTo(last);
      assertThat(((ByteBuffer) records.getLast().get("padding")).remaining()).isEqualTo(8192);
    }
    site.timeline.rest(Duration.ofSeconds(2));
    assertThat(Stream.concat(crowd.stream(), others.stream()))
        .allMatch(it -> it.closed.isDone() && !it.wasCut);
    assertThat(endNanos.getLast() - endNanos.getFirst()).isGreaterThan(1500 * Timeline.MILLI);
    assertThat(sender.unsentBytes()).isZero();
  }

  private void makeRoomForThousands() {
    site.streams = StreamLimits.at(1024);
    machine.life.kill();
    site.start(machine);
    sender = machine.services.sender();
    expose(1, Duration.ofSeconds(5));
  }

  private void exposeQuickly(int exposures) {
    IntStream.range(0, exposures).forEach(_ -> expose(1, Duration.ofMillis(50)));
    while (machine.services.ledger().lastWatermarks().lastPublished() < last) {
      site.timeline.rest(Duration.ofMillis(50));
    }
  }

  @Test
  void aNodeSaysWhenItIsLateAndNoSlowReaderMakesItSaySo() {
    expose(1, Duration.ofSeconds(5));
    Asked all = new Asked(Optional.empty(), _ -> AvroContainer.PLAIN, ALONE);
    open(all, Long.MAX_VALUE, () -> NEVER);
    open(all, Long.MAX_VALUE, () -> Timeline.SECOND / 2).roomBytes = () -> 2000;
    IntStream.range(0, 6).forEach(_ -> expose(1200, Duration.ofSeconds(5)));
    assertThat(status().nodes().getFirst().lateSeconds()).isLessThan(1);
    assertThat(status().problems()).noneMatch(it -> it.contains("capacity"));

    // Its socket takes everything at once, but its thread is seldom free.
    SimulatedSocket starved =
        new SimulatedSocket(machine.life, () -> 0) {
          @Override
          public void execute(Runnable task) {
            schedule(Duration.ofSeconds(4), task);
          }
        };
    connect(all, last, Long.MAX_VALUE, starved);
    site.timeline.rest(Duration.ofSeconds(15));
    assertThat(status().nodes().getFirst().lateSeconds()).isBetween(12.0, 18.0);
    assertThat(status().problems()).anyMatch(it -> it.contains("past its capacity"));
    starved.abort();
    site.timeline.rest(Duration.ofSeconds(3));
    assertThat(status().problems()).noneMatch(it -> it.contains("capacity"));
  }

  private ClusterStatus status() {
    List<ClusterStatus> answer = new ArrayList<>();
    site.insist(node -> node.ledger().status(), answer::add);
    site.timeline.rest(Duration.ofMillis(500));
    return answer.getFirst();
  }

  private static Asked draw(int kind, SplittableRandom random) {
    boolean matches = random.nextInt(3) == 0;
    Filter filter = matches ? everywhere() : Where.parse("alertId % 7 > " + random.nextInt(-1, 3));
    int stripes = random.nextInt(1, 3);
    return new Asked(
        Optional.of(filter),
        schema ->
            switch (kind % 4) {
              case 0 -> new AvroContainer("null", false, matches);
              case 1 -> new JsonLines(schema, false, matches);
              case 2 -> new ArrowStream(schema, false, false, matches);
              default -> new AvroContainer("zstandard", false, matches);
            },
        new Framing(false, random.nextInt(stripes), stripes));
  }

  private static Filter everywhere() {
    return Watchlist.read(
        "ra,dec\n20,0\n30,1\n".getBytes(US_ASCII), OptionalDouble.of(100_000), true, 9);
  }

  /** A reader that stops within its first block, which it shares with nobody. */
  private SimulatedSocket hoard() {
    Asked own =
        new Asked(Optional.of(everywhere()), schema -> new JsonLines(schema, false, true), ALONE);
    SimulatedSocket reader = open(own, last, () -> NEVER);
    site.timeline.rest(Duration.ofMillis(500));
    return reader;
  }

  private void expose(int rows, Duration rest) {
    expose(rows, 0.02, rest);
  }

  private void expose(int rows, double degreesApart, Duration rest) {
    Exposure exposure = Exposure.blank(++last, 61_000.0 + last, Band.R, rows);
    for (int row = 0; row < rows; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * degreesApart;
    }
    site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), _ -> {});
    site.timeline.rest(rest);
  }

  private SimulatedSocket open(Asked asked, long until, LongSupplier pauseNanos) {
    SimulatedSocket reader = new SimulatedSocket(machine.life, pauseNanos);
    connect(asked, 1, until, reader);
    site.timeline.rest(Duration.ofMillis(20));
    return reader;
  }

  private void connect(Asked asked, long from, long until, SimulatedSocket reader) {
    var selection =
        new Selection(Selection.Bounds.between(from, until), StreamPart.WHOLE, asked.filter, true);
    site.insist(
        node -> node.streams().open(selection, reader),
        stream -> sender.connect(stream, asked.formats, asked.framing, reader));
  }

  private byte[] finish(SimulatedSocket reader) {
    for (int second = 0; second < 100 && !reader.closed.isDone(); second++) {
      site.timeline.rest(Duration.ofSeconds(1));
    }
    assertThat(reader.closed).isCompleted();
    assertThat(reader.wasCut).isFalse();
    return reader.bytes.toByteArray();
  }

  private static List<GenericRecord> records(byte[] stream) throws IOException {
    List<GenericRecord> records = new ArrayList<>();
    try (var file =
        new DataFileStream<GenericRecord>(
            new ByteArrayInputStream(stream), new GenericDatumReader<>())) {
      file.forEach(records::add);
    }
    return records;
  }
}
