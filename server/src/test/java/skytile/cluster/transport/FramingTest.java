package skytile.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.buffer.AlertBytes;
import skytile.world.Enclosure;
import skytile.world.Network.Reply;

class FramingTest {
  private final SendQueue outbox = new SendQueue();
  private final Set<Long> unwanted = new HashSet<>();
  private final Map<Long, byte[]> received = new LinkedHashMap<>();
  private final MessageAssembler assembler =
      new MessageAssembler(
          new MessageAssembler.Receiver() {
            @Override
            public boolean wants(Frame frame) {
              return !unwanted.contains(frame.call());
            }

            @Override
            public void receive(Frame.Kind kind, long call, Reply content) {
              assertThat(received.put(call, flat(content))).isNull();
              content.discard();
            }
          });

  @Test
  void messagesArriveWholeHoweverTheyAreInterleavedCutOrCancelled() {
    int piece = Frame.MAX_PIECE_BYTES;
    int[] sizes = {0, 1, 17, piece - 1, piece, piece + 1, 2 * piece, 5 * piece + 3};
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Map<Long, byte[]> sent = new HashMap<>();
      received.clear();
      unwanted.clear();
      for (long call = 0; call < 12; call++) {
        byte[] message = new byte[sizes[random.nextInt(sizes.length)]];
        random.nextBytes(message);
        Reply reply =
            new Reply(
                message,
                Stream.generate(() -> enclosure(random, sizes)).limit(random.nextInt(3)).toList());
        sent.put(call, flat(reply));
        outbox.add(Frame.Kind.REPLY, call, reply);
      }
      while (!outbox.isEmpty()) {
        ByteBuf frame = outbox.nextFrame(ByteBufAllocator.DEFAULT);
        while (frame.isReadable()) {
          int cut = 1 + random.nextInt(random.nextBoolean() ? 20 : 40_000);
          assembler.read(frame.readSlice(Math.min(cut, frame.readableBytes())));
          long call = random.nextInt(600);
          if (!received.containsKey(call) && sent.remove(call) != null) {
            unwanted.add(call);
            assembler.drop(call);
          }
        }
        frame.release();
      }
      assertThat(received.keySet()).as("seed %d", seed).isEqualTo(sent.keySet());
      sent.forEach((call, message) -> assertThat(received.get(call)).isEqualTo(message));
    }
  }

  @Test
  void shortMessagesOvertakeLongOnes() {
    outbox.add(Frame.Kind.REPLY, 1, new byte[20 << 20]);
    outbox.add(Frame.Kind.REPLY, 2, new byte[1 << 20]);
    carryOneFrame();
    outbox.add(Frame.Kind.REPLY, 3, new byte[100]);
    carryOneFrame();
    assertThat(received.keySet()).containsExactly(3L);
    while (!outbox.isEmpty()) {
      carryOneFrame();
    }
    assertThat(received.keySet()).containsExactly(3L, 2L, 1L);
  }

  @Test
  void aFullLaneHasRoomAgainOnceACallIsDropped() {
    byte[] bulky = new byte[(int) (SendQueue.MAX_BULK_BYTES / 64)];
    for (int call = 0; call < 64; call++) {
      assertThat(outbox.hasRoomFor(bulky.length)).isTrue();
      outbox.add(Frame.Kind.REQUEST, call, bulky);
    }
    assertThat(outbox.hasRoomFor(bulky.length)).isFalse();
    assertThat(outbox.hasRoomFor(100)).isTrue();
    outbox.drop(it -> it == 7);
    assertThat(outbox.hasRoomFor(bulky.length)).isTrue();
  }

  @Test
  void impossibleHeadersAreRefusedBeforeAnyMemoryIsTaken() {
    int[][] headers = { // version, kind, message, piece
      {2, 1, 0, 0}, {1, 9, 0, 0}, {1, 1, -1, -1}, {1, 1, 5, 6}, {1, 1, Integer.MAX_VALUE, 1}
    };
    for (int[] fields : headers) {
      ByteBuf header = Unpooled.buffer().writeByte(fields[0]).writeByte(fields[1]).writeLong(1);
      header.writeInt(fields[2]).writeInt(fields[3]);
      assertThatThrownBy(() -> Frame.readFrom(header)).isInstanceOf(CorruptedFrameException.class);
    }
  }

  private static Enclosure enclosure(Random random, int[] sizes) {
    AlertBytes.Builder alerts = new AlertBytes.Builder(0, 0);
    for (int rows = random.nextInt(4); rows > 0; rows--) {
      byte[] alert = new byte[Math.max(0, sizes[random.nextInt(sizes.length)] - random.nextInt(9))];
      random.nextBytes(alert);
      alerts.add(alert);
    }
    return alerts.build();
  }

  private static byte[] flat(Reply reply) {
    ByteBuf all = Unpooled.buffer().writeBytes(reply.bytes());
    for (Enclosure each : reply.enclosures()) {
      AlertBytes alerts = (AlertBytes) each;
      all.writeInt(alerts.size());
      for (int row = 0; row < alerts.size(); row++) {
        all.writeInt(alerts.length(row)).writeBytes(alerts.view(row));
      }
    }
    byte[] bytes = ByteBufUtil.getBytes(all);
    all.release();
    return bytes;
  }

  private void carryOneFrame() {
    ByteBuf frame = outbox.nextFrame(ByteBufAllocator.DEFAULT);
    assembler.read(frame);
    frame.release();
  }
}
