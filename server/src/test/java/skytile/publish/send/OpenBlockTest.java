package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OpenBlockTest {
  private static final int BUDGET_BYTES = 64 << 10;

  @Test
  void unfinishedBlocksStayWithinTheirBudgetAndKeepTheirBytes() {
    PagePool pool = new PagePool(4096, 1 << 20);
    BlockShelf shelf = new BlockShelf(BUDGET_BYTES, 0);
    List<OpenBlock> blocks = Stream.generate(() -> new OpenBlock(pool, shelf)).limit(40).toList();
    List<ByteArrayOutputStream> added =
        Stream.generate(ByteArrayOutputStream::new).limit(40).toList();
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 20_000; step++) {
      int which = random.nextInt(blocks.size());
      OpenBlock block = blocks.get(which);
      int action = random.nextInt(100);
      if (action == 0) {
        block.discard();
        added.get(which).reset();
      } else if (action < 4) {
        ByteArrayOutputStream taken = new ByteArrayOutputStream();
        for (ByteBuf slice : block.take().slices()) {
          taken.writeBytes(ByteBufUtil.getBytes(slice));
          slice.release();
        }
        assertThat(taken.toByteArray()).isEqualTo(added.get(which).toByteArray());
        added.get(which).reset();
      } else {
        byte[] alert = new byte[random.nextInt(1, 3000)];
        random.nextBytes(alert);
        block.add(alert, 0);
        block.pause();
        added.get(which).writeBytes(alert);
      }
      assertThat(pool.takenBytes()).isLessThanOrEqualTo(BUDGET_BYTES);
    }
    blocks.forEach(OpenBlock::discard);
    assertThat(pool.takenBytes()).isZero();
    pool.close();
  }
}
