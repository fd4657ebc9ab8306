package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.alert.Alerts;
import skytile.owner.AlertKeys;

class ChunkBytesTest {
  @Test
  void aBlockHoldsJustItsRowsWhateverThePagesAndTagsAndOutlivesTheirChunk() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      PagePool pool = new PagePool(1 << random.nextInt(8, 17), 1 << 20);
      Alerts alerts = randomAlerts(random);
      ChunkBytes chunk = join(alerts, random.nextBoolean(), pool);
      int tagBytes = random.nextInt(2);
      OpenBlock block = new OpenBlock(pool, new BlockShelf(1 << 20, 0));
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      for (int from = random.nextInt(3), to; from < alerts.size(); from = to + random.nextInt(3)) {
        to = Math.min(alerts.size(), from + random.nextInt(1, 12));
        block.add(chunk, from, to, tagBytes);
        for (int row = from; row < to; row++) {
          expected.writeBytes(new byte[tagBytes]);
          expected.writeBytes(alerts.bytes(row));
        }
      }
      OpenBlock.Body body = block.take();
      chunk.free();
      assertThat(body.weight()).as("seed %d", seed).isGreaterThanOrEqualTo(pool.takenBytes());

      ChunkBytes later = join(randomAlerts(random), true, pool);
      ByteArrayOutputStream sent = new ByteArrayOutputStream();
      body.slices().forEach(slice -> sent.writeBytes(ByteBufUtil.getBytes(slice)));
      assertThat(sent.toByteArray()).as("seed %d", seed).isEqualTo(expected.toByteArray());

      later.free();
      body.slices().forEach(ByteBuf::release);
      assertThat(pool.takenBytes()).isZero();
      pool.close();
    }
  }

  @Test
  void aRunOfAlertsWithTheRightTagsIsNotCopied() {
    PagePool pool = new PagePool(4096, 1 << 20);
    Alerts alerts = randomAlerts(new Random(1));
    for (int tagBytes = 0; tagBytes < 2; tagBytes++) {
      ChunkBytes chunk = join(alerts, tagBytes == 1, pool);
      long before = pool.takenBytes();
      OpenBlock block = new OpenBlock(pool, new BlockShelf(1 << 20, 0));
      block.add(chunk, 0, alerts.size(), tagBytes);
      assertThat(pool.takenBytes()).isEqualTo(before);
      block.take().slices().forEach(ByteBuf::release);
      chunk.free();
    }
    pool.close();
  }

  @Test
  void aSmallBlockKeepsNoPageAndWeighsItsOwnBytes() {
    PagePool pool = new PagePool(1 << 16, 1 << 20);
    OpenBlock block = new OpenBlock(pool, new BlockShelf(1 << 20, 0));
    block.add(new byte[] {1, 2, 3}, 1);

    OpenBlock.Body body = block.take();

    assertThat(pool.takenBytes()).isZero();
    assertThat(body.weight()).isEqualTo(4);
    assertThat(ByteBufUtil.getBytes(body.slices().getFirst())).containsExactly(0, 1, 2, 3);
    pool.close();
  }

  @Test
  void aSelectionHasThoseRowsAlerts() {
    PagePool pool = new PagePool(512, 1 << 20);
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      Alerts alerts = randomAlerts(random);
      ChunkBytes chunk = join(alerts, random.nextBoolean(), pool);
      int[] rows = random.ints(9, 0, alerts.size()).distinct().sorted().toArray();
      BitSet wanted = new BitSet();
      IntStream.of(rows).forEach(wanted::set);

      ChunkBytes some =
          chunk.select(wanted, new Chunk(keys(alerts).select(wanted), 1, true), false, pool);
      chunk.free();

      for (int row = 0; row < rows.length; row++) {
        assertThat(some.alertId(row)).isEqualTo(rows[row]);
        assertThat(some.bytes(row)).isEqualTo(alerts.bytes(rows[row]));
      }
      some.free();
    }
    pool.close();
  }

  private static ChunkBytes join(Alerts alerts, boolean isTagged, PagePool pool) {
    Chunk chunk = new Chunk(keys(alerts), 1, true);
    return ChunkBytes.join(chunk, new int[alerts.size()], new Alerts[] {alerts}, isTagged, pool);
  }

  private static AlertKeys keys(Alerts alerts) {
    long[] ids = LongStream.range(0, alerts.size()).toArray();
    return new AlertKeys(ids, ids, new int[ids.length]);
  }

  private static Alerts randomAlerts(Random random) {
    int size = random.nextInt(20, 60);
    byte[] noise = new byte[1 << 16];
    random.nextBytes(noise);
    int[] headEnds = IntStream.rangeClosed(1, size).map(row -> 100 * row).toArray();
    int[] starts = random.ints(size, 0, 1 << 15).toArray();
    int[] ends =
        IntStream.of(starts).map(at -> at + random.nextInt(3) * random.nextInt(9000)).toArray();
    return new Alerts(noise, headEnds, noise, starts, ends, List.of());
  }
}
