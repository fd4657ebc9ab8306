package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.avro.file.Codec;
import org.apache.avro.file.DeflateCodec;
import org.apache.avro.file.ZstandardCodec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.AlertSchema;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.SlabRanges;
import skytile.owner.StaredShard;

class LoneAlertTest {
  private static final AlertSchema SCHEMA = Recipe.of(Recipe.NEWEST).schema();
  private static final Alerts ALERTS = StaredShard.wholeAlerts(2, 700);

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(strings = {"deflate", "zstandard"})
  void stockAvroReadsTheBlockWhichIsTheSameWhateverWasKept(String codec) throws IOException {
    HistoryTexts kept = new HistoryTexts(100_000);
    int alerts = 0;
    int found = 0;
    for (int row = 0; row < ALERTS.size(); row++) {
      byte[] alert = ALERTS.bytes(row);
      var format = new AvroContainer(codec, random.nextBoolean(), true);
      if (format.setsApart(alert.length)) {
        ByteArrayOutputStream block = new ByteArrayOutputStream();
        block.writeBytes(new byte[format.isTagged() ? 1 : 0]);
        block.writeBytes(alert);
        block.writeBytes(runs(row % 50 == 0 ? 200_000 : random.nextInt(3) * 700));
        LoneAlert lone =
            new LoneAlert(format, SCHEMA, block.toByteArray(), block.size(), alert.length);
        alerts++;
        found += lone.isKeptIn(kept) ? 1 : 0;

        byte[] body = taken(lone.compress(kept));
        assertThat(Arrays.mismatch(body, taken(lone.compress(new HistoryTexts(0))))).isEqualTo(-1);
        assertThat(stock(codec).decompress(ByteBuffer.wrap(body)))
            .isEqualTo(ByteBuffer.wrap(block.toByteArray()));
        if (block.size() == alert.length) {
          assertThat(body.length).isLessThan(format.render(alert).length * 104 / 100);
        }
      }
    }
    assertThat(alerts).isGreaterThan(400);
    assertThat(found).isGreaterThan(alerts * 9 / 10);
  }

  /** Runs make Zstandard use its first offsets, and blocks of one repeated byte. */
  @ParameterizedTest
  @ValueSource(strings = {"deflate", "zstandard"})
  void aCompressedPartOfAnyBytesMayLieBetweenStoredOnes(String name) throws IOException {
    StoredCodec codec = new AvroContainer(name, false, false).stored();
    for (int round = 0; round < 300; round++) {
      byte[] all = runs(random.nextInt(1 << random.nextInt(1, 21)));
      int to = all.length - random.nextInt(all.length / 4 + 1);
      int from = random.nextInt(to / 4 + 1);
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      body.writeBytes(codec.opening);
      body.writeBytes(codec.store(all, 0, from));
      body.writeBytes(codec.compress(Arrays.copyOfRange(all, from, to)));
      body.writeBytes(codec.store(all, to, all.length));
      body.writeBytes(codec.closing);

      assertThat(stock(name).decompress(ByteBuffer.wrap(body.toByteArray())))
          .isEqualTo(ByteBuffer.wrap(all));
      if (codec == StoredCodec.ZSTANDARD) {
        assertThat(Zstd.findFrameCompressedSize(body.toByteArray())).isEqualTo(body.size());
      }
    }
  }

  private byte[] runs(int length) {
    byte[] bytes = new byte[length];
    int longest = 1 << random.nextInt(20);
    for (int at = 0, end; at < length; at = end) {
      end = Math.min(length, at + 1 + random.nextInt(longest));
      Arrays.fill(bytes, at, end, (byte) random.nextInt(256));
    }
    return bytes;
  }

  private static Codec stock(String codec) {
    return codec.equals("deflate") ? new DeflateCodec(1) : new ZstandardCodec(1, false, false);
  }

  private static byte[] taken(SlabRanges ranges) {
    byte[] bytes = ranges.toArray();
    ranges.release();
    return bytes;
  }
}
