package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.AlertSchema;
import skytile.alert.Alerts;
import skytile.alert.MatchedAlert;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.buffer.SlabRanges;
import skytile.coverage.LastLimits;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Withdrawals;
import skytile.filter.Matching;
import skytile.filter.Watchlist;

/** Blocks whose matches are too many to hold, against the same blocks made whole. */
class PiecesTest {
  private static final AlertSchema SCHEMA = Recipe.of(Recipe.NEWEST).schema();
  private static final int ALERTS = 4;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theyHoldLittleAndAreSentAsTheWholeBlockWouldBe(int seed) throws IOException {
    Watchlist list = watchlist(new SplittableRandom(seed), seed % 2 == 0);
    AlertBytes alerts = alerts();
    boolean isTagged = seed > 2;
    AvroContainer plain = new AvroContainer("null", isTagged, true);
    for (StreamFormat format :
        List.of(
            plain,
            new JsonLines(SCHEMA, false, true),
            new ArrowStream(SCHEMA, false, false, true))) {
      byte[] whole = format.block(ALERTS, whole(format, alerts, list));
      assertThat(Arrays.mismatch(inPieces(format, alerts, list), whole))
          .as(format.mediaType())
          .isEqualTo(-1);
    }
    for (String codec : List.of("deflate", "zstandard")) {
      AvroContainer format = new AvroContainer(codec, isTagged, true);
      byte[] file = ArrayUtils.addAll(format.header(SCHEMA), inPieces(format, alerts, list));
      try (var reader =
          new DataFileStream<>(new ByteArrayInputStream(file), new GenericDatumReader<>())) {
        assertThat(reader.nextBlock().mismatch(ByteBuffer.wrap(whole(plain, alerts, list))))
            .isEqualTo(-1);
        assertThat(reader.getBlockCount()).isEqualTo(ALERTS);
      }
    }
    alerts.release();
  }

  private static byte[] whole(StreamFormat format, AlertBytes alerts, Watchlist list) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (int row = 0; row < ALERTS; row++) {
      all.writeBytes(new byte[format.isTagged() ? 1 : 0]);
      all.writeBytes(MatchedAlert.encode(alerts.bytes(row), list::matches));
    }
    return all.toByteArray();
  }

  private static byte[] inPieces(StreamFormat format, AlertBytes alerts, Watchlist list) {
    OpenBlock block = new OpenBlock(format, SCHEMA, Optional.of(new Matching(Optional.of(list))));
    IntStream.range(0, ALERTS).forEach(row -> block.add(alerts, row, row));
    block.finish();
    assertThat(block.length())
        .as("what ends a block")
        .isEqualTo(whole(format, alerts, list).length)
        .isGreaterThan(2 << 20);
    assertThat(block.bytes().length()).isLessThan(1 << 20);
    Pieces pieces = new Pieces(format, SCHEMA, block.takeApart(), Runnable::run);
    assertThat(pieces.weight()).isLessThan(256 << 10);
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    for (int index = 0; index < pieces.count(); index++) {
      SlabRanges piece = pieces.make(index).join();
      assertThat(piece.length()).isLessThan(1 << 20);
      sent.writeBytes(piece.toArray());
      piece.release();
    }
    return sent.toByteArray();
  }

  /**
   * The first alert has a few matches, the second and the last have many, and the third has none.
   */
  private static Watchlist watchlist(SplittableRandom random, boolean hasUnnamed) {
    StringBuilder csv = new StringBuilder("ra,dec,radius,name\n");
    for (int row = 0; row < 6000; row++) {
      double ra =
          (random.nextInt(1000) == 0 ? 10 : random.nextBoolean() ? 11 : 13)
              + random.nextDouble(0.01);
      String filler = List.of("x", "\u0001", "\u00e9", "\ud83d\udd2d", "\\").get(random.nextInt(5));
      String name =
          hasUnnamed && random.nextInt(9) == 0
              ? ""
              : "a" + filler.repeat(random.nextInt(600)) + "b";
      csv.append(ra).append(",20,100,").append(name).append('\n');
    }
    return Watchlist.read(
        csv.toString().getBytes(StandardCharsets.UTF_8), OptionalDouble.empty(), true);
  }

  private static AlertBytes alerts() {
    long[] ids = LongStream.rangeClosed(1, ALERTS).map(it -> Ids.alertId(it, 0)).toArray();
    byte[] records = new byte[ALERTS * DetectionCodec.MAX_BYTES];
    int end = 0;
    for (int row = 0; row < ALERTS; row++) {
      end = DetectionCodec.write(ids[row], 6e4 + row, 2, 10 + row, 20, 0, 0, 0, records, end);
    }
    LightCurves curve = LightCurves.ofRecipe1(new long[1], records, new int[] {end});
    Alerts built =
        Recipe.of(Recipe.NEWEST)
            .build(new long[ALERTS], ids, curve, LastLimits.NONE, Withdrawals.NONE, true);
    var alerts = new AlertBytes.Builder(ALERTS, built.length());
    IntStream.range(0, ALERTS).forEach(row -> alerts.add(built.bytes(row)));
    return alerts.build();
  }
}
