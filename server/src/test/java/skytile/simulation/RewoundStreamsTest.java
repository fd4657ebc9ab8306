package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.SimulatedSocket.NEVER;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.filter.Where;
import skytile.owner.StreamPart;
import skytile.publish.range.ResumeDigest;
import skytile.publish.range.Selection;
import skytile.publish.range.Selection.Bounds;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.Framing;
import skytile.publish.send.StreamSender;

/** The blocks and checkpoints of streams that go back for blocks which were dropped. */
class RewoundStreamsTest {
  private static final double MJD = 61_000;
  private static final int BUDGET_BYTES = 400_000;

  private record Asked(Bounds bounds, String where, String codec, int stripe, int stripes) {}

  private final Site site =
      Site.where(each -> each.machines.size() == 1 && each.streams.chunkBytes() == 32_768);
  private final Site.Machine machine = site.machines.getFirst();
  private final StreamSender tight = new StreamSender(machine.life.world(), BUDGET_BYTES, 1, 100);
  private long last;

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void blocksAreThoseOfAPromptReaderAndNoMarkMisleads(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Map<SimulatedSocket, Asked> readers = new LinkedHashMap<>();
    int exposures = 12;
    while (last < exposures) {
      // Every third fills the budget, and follows one that gives no filter anything.
      boolean isRich = last % 3 == 2;
      int rows = isRich ? 3000 : List.of(0, 30, 1100).get(random.nextInt(3));
      int first = random.nextInt(1 + rows / 2);
      int end = first + (isRich ? 1500 : last % 3 == 0 ? 20 : 0);
      expose(MJD + last - (random.nextInt(5) == 0 ? 4 : 0), rows, row -> row >= first && row < end);
      for (int each = 0; each < 2; each++) {
        int stripes = random.nextInt(1, 4);
        Asked asked =
            new Asked(
                bounds(random.nextBoolean() ? 0 : MJD + 2, exposures, Double.POSITIVE_INFINITY),
                "flux > 0 AND alertId % 9 <> " + random.nextInt(12),
                random.nextInt(4) == 0 ? "deflate" : "null",
                random.nextInt(stripes),
                stripes);
        long longest = random.nextLong(1, 15 * Timeline.SECOND);
        var reader = new SimulatedSocket(machine.life, () -> random.nextLong(longest));
        reader.roomBytes = () -> 1 + random.nextInt(random.nextBoolean() ? 3000 : 150_000);
        readers.put(connect(asked, tight, reader), asked);
      }
    }
    for (var reader : readers.entrySet()) {
      var prompt = new SimulatedSocket(machine.life, () -> 0);
      assertThat(blocks(reader.getKey()))
          .isEqualTo(blocks(connect(reader.getValue(), machine.services.sender(), prompt)));
    }
    assertThat(tight.rewinds()).isPositive();
    assertThat(tight.unsentBytes()).isZero();
  }

  @Test
  void aRangeOfTimeThatHasEndedTakesNoLateExposure() throws IOException {
    expose(MJD, 100, _ -> true);
    expose(MJD + 2, 1000, _ -> true);
    var reader = new SimulatedSocket(machine.life, () -> NEVER);
    connect(new Asked(bounds(0, Long.MAX_VALUE, MJD + 1), "flux > 0", "null", 0, 1), tight, reader);
    for (int each = 2; each < 20; each++) {
      Asked hoarder = new Asked(Bounds.between(2, 2), "alertId % " + each + " > 0", "null", 0, 1);
      connect(hoarder, tight, new SimulatedSocket(machine.life, () -> NEVER));
    }
    expose(MJD + 0.5, 100, _ -> true);
    reader.roomBytes = () -> 3000;
    reader.pauseNanos = () -> 50 * Timeline.MILLI;
    reader.take();

    assertThat(blocks(reader)).singleElement().matches(block -> block.size() == 100);
    assertThat(tight.rewinds()).isPositive();
  }

  /** The alerts of each block, once the stream has ended and its marks have been checked. */
  private List<List<Long>> blocks(SimulatedSocket reader) throws IOException {
    site.timeline.runUntil(reader.closed::isDone, Duration.ofMinutes(30));
    assertThat(reader.wasCut).isFalse();
    List<List<Long>> blocks = new ArrayList<>();
    try (var file =
        new DataFileStream<GenericRecord>(
            new ByteArrayInputStream(reader.bytes.toByteArray()), new GenericDatumReader<>())) {
      long complete = 0;
      long asOf = 0;
      boolean hasEnded = false;
      while (file.hasNext()) {
        assertThat(hasEnded).as("something follows the last mark").isFalse();
        List<Long> block = new ArrayList<>();
        for (long left = file.getBlockCount(); left > 0; left--) {
          GenericRecord record = file.next();
          if (record.hasField("alertId")) {
            block.add((Long) record.get("alertId"));
            assertThat(Ids.exposureOf(block.getLast())).isGreaterThan(complete).isEqualTo(asOf);
          } else {
            long itsAsOf = ResumeDigest.parse(record.get("digest").toString()).asOf();
            assertThat(itsAsOf).as("the digest").isGreaterThanOrEqualTo(asOf);
            assertThat((Long) record.get("completeThrough")).isGreaterThanOrEqualTo(complete);
            asOf = itsAsOf;
            complete = (Long) record.get("completeThrough");
            hasEnded = (Boolean) record.get("isLast");
          }
        }
        if (!block.isEmpty()) {
          blocks.add(block);
        }
      }
      assertThat(hasEnded).isTrue();
    }
    return blocks;
  }

  private static Bounds bounds(double fromMjd, long until, double untilMjd) {
    return new Bounds(
        Optional.of(1L),
        Optional.of(fromMjd).filter(mjd -> mjd > 0),
        Optional.empty(),
        Optional.empty(),
        until,
        untilMjd,
        true);
  }

  private void expose(double mjd, int rows, IntPredicate isBright) {
    Exposure exposure = Exposure.blank(++last, mjd, Band.R, rows);
    for (int row = 0; row < rows; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * 0.1;
      exposure.flux()[row] = isBright.test(row) ? 1 : -1;
    }
    CompletableFuture<Object> saved = new CompletableFuture<>();
    site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, true), saved::complete);
    site.timeline.runUntil(saved::isDone, Duration.ofMinutes(1));
    site.timeline.rest(Duration.ofSeconds(3));
  }

  private SimulatedSocket connect(Asked asked, StreamSender sender, SimulatedSocket reader) {
    var selection =
        new Selection(asked.bounds, StreamPart.WHOLE, Optional.of(Where.parse(asked.where)), true);
    var format = new AvroContainer(asked.codec, true, false);
    Framing framing = new Framing(true, asked.stripe, asked.stripes);
    site.insist(
        node -> node.streams().open(selection, reader),
        stream -> sender.connect(stream, _ -> format, framing, reader));
    site.timeline.rest(Duration.ofMillis(500));
    return reader;
  }
}
