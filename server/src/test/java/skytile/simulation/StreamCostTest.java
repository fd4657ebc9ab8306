package skytile.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.filter.Watchlist;
import skytile.filter.Where;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.Selection;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.Framing;

/** What a stream costs a node, and its reader, beside the alerts that it is sent. */
class StreamCostTest {
  private static final Framing CHECKPOINTS = new Framing(true, 0, 1);
  private static final int PADDING_BYTES = 8192;

  private final Site site =
      Site.where(each -> each.machines.size() == 1 && each.streams.chunkBytes() == 8192);
  private final Site.Machine machine = site.machines.getFirst();
  private long last;
  private int listed;
  private int built;
  private int builds;
  private final Set<ChunkBytes> chunks = new HashSet<>();
  private CompletableFuture<?> gate = CompletableFuture.completedFuture(true);

  /** A connection that takes everything at once. */
  private final class Reader extends SimulatedSocket {
    Reader() {
      super(site.machines.getFirst().life, () -> 0);
    }

    ByteArrayOutputStream bytes() {
      return bytes;
    }

    @Override
    public void abort() {
      closed.completeExceptionally(new AssertionError("the stream was cut"));
    }

    List<GenericRecord> records() throws IOException {
      List<GenericRecord> records = new ArrayList<>();
      try (var file =
          new DataFileStream<GenericRecord>(
              new ByteArrayInputStream(bytes.toByteArray()), new GenericDatumReader<>())) {
        file.forEach(records::add);
      }
      return records;
    }

    List<GenericRecord> alerts() throws IOException {
      return records().stream().filter(it -> !it.hasField("padding")).toList();
    }
  }

  @BeforeEach
  void observe() {
    OwnerCalls.intercept(
        machine,
        call -> {
          listed += call.lists() ? call.alertIds().size() : 0;
          if (call.kind() == OwnerCalls.Kind.LISTING) {
            return CompletableFuture.completedFuture(null);
          }
          built += call.alertIds().size();
          builds++;
          return gate;
        });
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cone(200, 0, 10)", "flux > 1e9"})
  void aReplayThatMatchesNothingIsNotPaddedForEachExposure(String condition) throws IOException {
    IntStream.range(0, 200).forEach(_ -> expose(3, row -> 10 + row));

    Reader reader = read(Where.parse(condition), CHECKPOINTS, "null");

    assertThat(reader.bytes().size()).isLessThan(8 * PADDING_BYTES);
    assertThat(reader.records().getLast().get("completeThrough")).isEqualTo(200L);
    assertThat(reader.records().getLast().get("isLast")).isEqualTo(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "zstandard"})
  void eachExposureKeepsItsCheckpointAndTheLastMarkItsPadding(String codec) throws IOException {
    IntStream.range(0, 40).forEach(_ -> expose(3, row -> 10 + row));

    List<GenericRecord> records = read(Where.parse("ra < 10.5"), CHECKPOINTS, codec).records();

    assertThat(records).filteredOn(it -> it.hasField("alertId")).hasSize(40);
    for (int at = 0; at < records.size(); at++) {
      if (records.get(at).hasField("alertId")) {
        assertThat(records.get(at - 1).get("digest").toString())
            .startsWith(records.get(at).get("exposureId") + "-");
      }
    }
    assertThat(((ByteBuffer) records.getLast().get("padding")).remaining())
        .isEqualTo(PADDING_BYTES);
  }

  @Test
  void aLiveStreamFallsSilentOnlyAfterAPaddedMark() throws IOException {
    Reader reader = open(Where.parse("ra < 10.5"), Long.MAX_VALUE, CHECKPOINTS, "null");
    for (int visit = 1; visit <= 5; visit++) {
      expose(3, row -> 10 + row);
      site.timeline.rest(Duration.ofSeconds(2));

      GenericRecord mark = reader.records().getLast();
      assertThat(mark.get("completeThrough")).isEqualTo(last);
      assertThat(((ByteBuffer) mark.get("padding")).remaining()).isEqualTo(PADDING_BYTES);
    }
  }

  @Test
  void aReplayOfOneStarsConeHasOnlyItsNeighboursListedAndBuilt() throws IOException {
    IntStream.range(0, 5).forEach(_ -> expose(1200, row -> 10 + row * 0.01));
    site.timeline.rest(Duration.ofMinutes(1));

    Reader reader = read(Where.parse("cone(15, 0, 2)"), CHECKPOINTS, "null");

    assertThat(reader.alerts()).hasSize(5);
    assertThat(listed).isLessThan(5 * 12);
    assertThat(built).isLessThan(5 * 12);
  }

  @Test
  void aCrowdThatWaitsForRowsOfOneChunkHasItBuiltOnce() {
    IntStream.range(0, 2).forEach(_ -> expose(20, row -> 10 + row)); // the second has histories
    take("flux > 1e9");
    site.timeline.rest(Duration.ofSeconds(1));
    CompletableFuture<Boolean> unstuck = new CompletableFuture<>();
    gate = unstuck;
    builds = 0;

    List<List<Long>> crowd =
        IntStream.range(0, 20).mapToObj(row -> take("ra = " + (10 + row))).toList();
    site.timeline.rest(Duration.ofSeconds(1));
    unstuck.complete(true);
    site.timeline.rest(Duration.ofSeconds(1));

    for (int row = 0; row < 20; row++) {
      assertThat(crowd.get(row)).containsExactly(Ids.alertId(2, row));
    }
    assertThat(builds).as("the whole, and those that found a turn free").isBetween(1, 5);
  }

  @Test
  void aPileUpIsReadOnceForItsScalarFieldsAndInPiecesWithItsHistories() {
    IntStream.range(0, 2).forEach(_ -> expose(200, _ -> 10)); // the second has histories
    site.timeline.rest(Duration.ofSeconds(1));

    take("flux > 1e9");
    site.timeline.rest(Duration.ofSeconds(5));
    assertThat(builds).isOne();

    List<Long> most = take("alertId != " + Ids.alertId(2, 7));
    site.timeline.rest(Duration.ofSeconds(30));
    assertThat(most)
        .containsExactlyElementsOf(
            IntStream.range(0, 200)
                .filter(row -> row != 7)
                .mapToObj(row -> Ids.alertId(2, row))
                .toList());
    assertThat(chunks).hasSizeGreaterThan(100);
  }

  @Test
  void aStripeWorksOutOnlyItsOwnMatches() throws IOException {
    expose(64, row -> 10 + row * 0.002);
    byte[] cones = ("ra,dec,radius\n" + "10,0,600\n".repeat(20_000)).getBytes(UTF_8);
    Watchlist watchlist = Watchlist.read(cones, OptionalDouble.empty(), true);
    ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long start = thread.getCurrentThreadAllocatedBytes();
    Reader whole = read(watchlist, CHECKPOINTS, "null");
    long middle = thread.getCurrentThreadAllocatedBytes();
    read(watchlist, new Framing(true, 31, 32), "null");

    assertThat(thread.getCurrentThreadAllocatedBytes() - middle).isLessThan((middle - start) / 4);
    List<GenericRecord> striped = new ArrayList<>();
    for (int stripe = 0; stripe < 3; stripe++) {
      striped.addAll(read(watchlist, new Framing(true, stripe, 3), "null").alerts());
    }
    assertThat(striped.stream().map(it -> it.get("alert")))
        .hasSize(64)
        .containsExactlyInAnyOrderElementsOf(
            whole.alerts().stream().map(it -> it.get("alert")).toList());
  }

  private void expose(int rows, IntToDoubleFunction ra) {
    Exposure exposure = Exposure.blank(++last, 61_000.0 + last, Band.R, rows);
    for (int row = 0; row < rows; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = ra.applyAsDouble(row);
    }
    site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), _ -> {});
    site.timeline.rest(Duration.ofSeconds(last == 1 ? 30 : 1));
  }

  /** The ids of the last exposure's alerts that pass, as they come. */
  private List<Long> take(String condition) {
    Selection selection =
        new Selection(
            Selection.Bounds.between(last, last),
            StreamPart.WHOLE,
            Optional.of(Where.parse(condition)),
            true);
    Taker taker = new Taker(new ArrayList<>(), chunks::add);
    site.insist(node -> node.streams().open(selection), it -> it.deliverTo(taker, machine.life));
    return taker.alertIds();
  }

  private Reader read(Filter filter, Framing framing, String codec) {
    Reader reader = open(filter, last, framing, codec);
    for (int second = 0; second < 60 && !reader.closed().isDone(); second++) {
      site.timeline.rest(Duration.ofSeconds(1));
    }
    assertThat(reader.closed()).isCompleted();
    return reader;
  }

  private Reader open(Filter filter, long until, Framing framing, String codec) {
    Selection selection =
        new Selection(
            Selection.Bounds.between(1, until), StreamPart.WHOLE, Optional.of(filter), true);
    Reader reader = new Reader();
    var format = new AvroContainer(codec, true, filter.toMatch().isPresent());
    site.insist(
        node ->
            node.streams()
                .open(selection)
                .thenAccept(stream -> node.sender().connect(stream, _ -> format, framing, reader)),
        _ -> {});
    return reader;
  }
}
