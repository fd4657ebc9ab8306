package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.limit.Holder;
import skytile.world.Await;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * Requests of every served kind and version are drawn from the protocol's own schemas, and half are
 * then spoilt. Each gets an answer that a client can read, or is refused as bad input.
 */
class KafkaRequestFuzzTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long[] NUMBERS = {0, 0, 1, 1, 2, 7, 8, -1, -1, -2, -3, 1 << 20, 1L << 62};
  private static final List<String> TEXTS = List.of("alerts", "alerts", "", "other", "é\0");

  /** For an exception with its stack, and for the lists that the library sizes in advance. */
  private static final int FIXED_BYTES = 32 << 10;

  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final KafkaLimits limits = TestFronts.usualLimits();
  private final TestFronts fronts = new TestFronts(1, survey, survey, () -> limits);
  private final List<ApiVersion> served =
      List.copyOf(
          KafkaRequest.decode(
                  ByteBuffer.wrap(RawKafkaClient.bytesOf(new ApiVersionsRequestData(), 0)))
              .versions()
              .apiKeys());

  @AfterEach
  void close() {
    fronts.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anyRequestIsAnsweredOrRefusedAsBadInput(int seed) throws InterruptedException {
    Await.until("a coordinator", () -> fronts.front(0).groups().coordinator().isPresent());
    IntStream.range(0, 5).forEach(_ -> survey.expose(30, 50));
    SplittableRandom random = new SplittableRandom(seed);
    int answered = 0;
    int rounds = Integer.getInteger("kafka.fuzzRounds", 5000);
    for (int round = 0; round < rounds; round++) {
      byte[] request = draw(random, served.get(random.nextInt(served.size())));
      byte[] sent = random.nextBoolean() ? request : spoil(random, request);
      try (KafkaSession session = sessionFor(sent);
          KafkaAnswer answer = session.answer(ByteBuffer.wrap(sent))) {
        RequestHeader header = RequestHeader.parse(ByteBuffer.wrap(sent));
        if (header.isApiVersionSupported()) {
          ByteBuf framed = answer.framed();
          assertThat(framed.readInt()).isEqualTo(framed.readableBytes());
          AbstractResponse.parseResponse(ByteBuffer.wrap(ByteBufUtil.getBytes(framed)), header);
          framed.release();
        }
        answered++;
      } catch (BadInput refused) {
        assertThat(allocatedByDecoding(sent)).isLessThan(allowedFor(sent));
      } catch (Unavailable abandoned) {
        assertThat(mayWait(sent)).isTrue();
      } catch (RuntimeException e) {
        throw new AssertionError("after " + HexFormat.of().formatHex(sent), e);
      }
    }
    assertThat(answered).isBetween(rounds / 3, rounds * 9 / 10);

    assertThat(limits.input().used() + limits.unsent().used()).isZero();
  }

  /** The worst are long arrays of the shortest elements, so it puts one at each place in turn. */
  @Test
  void noRequestTakesMoreMemoryToDecodeThanIsSetAsideForIt() {
    int elements = 2047;
    byte[] compactLength = {(byte) 0x80, 0x10};
    SplittableRandom random = new SplittableRandom(1);
    for (ApiVersion api : served) {
      byte[] request = draw(random, api.duplicate().setMinVersion(api.maxVersion()));
      for (int at = 14; at < Math.min(request.length, 40); at++) {
        for (byte[] element : List.of(new byte[] {1}, new byte[] {1, 0}, new byte[] {1, 1, 0})) {
          ByteArrayOutputStream out = new ByteArrayOutputStream();
          out.write(request, 0, at);
          out.writeBytes(compactLength);
          IntStream.range(0, elements).forEach(_ -> out.writeBytes(element));
          byte[] sent = out.toByteArray();
          assertThat(allocatedByDecoding(sent))
              .as("%s at %s", ApiKeys.forId(api.apiKey()), at)
              .isLessThan(allowedFor(sent));
        }
      }
    }
  }

  private KafkaSession sessionFor(byte[] request) {
    KafkaSession session =
        new KafkaSession(
            fronts.front(0),
            limits,
            Holder.NODE,
            () -> 0,
            InetAddress.getLoopbackAddress(),
            "127.0.0.1");
    if (mayWait(request)) {
      CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS).execute(session::abandon);
    }
    return session;
  }

  private static boolean mayWait(byte[] request) {
    return request.length > 1
        && Stream.of(ApiKeys.FETCH, ApiKeys.JOIN_GROUP, ApiKeys.SYNC_GROUP)
            .anyMatch(key -> key.id == request[1]);
  }

  private static long allowedFor(byte[] request) {
    return FIXED_BYTES + (long) KafkaLimits.DECODED_BYTES_A_BYTE * request.length;
  }

  /** The lesser of two tries, since the first may load classes. */
  private static long allocatedByDecoding(byte[] request) {
    long least = Long.MAX_VALUE;
    for (int attempt = 0; attempt < 2 && least >= allowedFor(request); attempt++) {
      long before = THREADS.getCurrentThreadAllocatedBytes();
      try {
        var _ = KafkaRequest.decode(ByteBuffer.wrap(request));
      } catch (BadInput refused) {
        assertThat(refused).hasMessageContaining("cannot be read");
      }
      least = THREADS.getCurrentThreadAllocatedBytes() - before;
    }
    return least;
  }

  private static byte[] draw(SplittableRandom random, ApiVersion api) {
    short version = (short) random.nextInt(api.minVersion(), api.maxVersion() + 1);
    var header = new RequestHeader(ApiKeys.forId(api.apiKey()), version, "fuzz", 1);
    Schema schema = ApiMessageType.fromApiKey(api.apiKey()).requestSchemas()[version];
    Struct body = (Struct) draw(random, schema);
    ByteBuffer head =
        MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion()).buffer();
    ByteBuffer all = ByteBuffer.allocate(head.remaining() + body.sizeOf()).put(head);
    body.writeTo(all);
    return all.array();
  }

  private static Object draw(SplittableRandom random, Type type) {
    if (type instanceof Schema schema) {
      Struct struct = new Struct(schema);
      for (BoundField field : schema.fields()) {
        boolean isNull = field.def.type.isNullable() && random.nextInt(3) == 0;
        struct.set(field, isNull ? null : draw(random, field.def.type));
      }
      return struct;
    }
    if (type instanceof TaggedFields) {
      return new TreeMap<Integer, Object>();
    }
    if (type.isArray()) {
      Type element = type.arrayElementType().orElseThrow();
      return IntStream.range(0, random.nextInt(4)).mapToObj(_ -> draw(random, element)).toArray();
    }
    long number = NUMBERS[random.nextInt(NUMBERS.length)];
    return switch (type.toString().replaceAll("COMPACT_|NULLABLE_", "")) {
      case "BOOLEAN" -> random.nextBoolean();
      case "INT8" -> (byte) number;
      case "INT16" -> (short) number;
      case "INT32" -> (int) number;
      case "INT64" -> number;
      case "UUID" -> new Uuid(0, number);
      case "STRING" -> TEXTS.get(random.nextInt(TEXTS.size()));
      case "BYTES" -> ByteBuffer.allocate(random.nextInt(20));
      case "RECORDS" -> MemoryRecords.EMPTY;
      default -> throw new AssertionError("no values for " + type);
    };
  }

  private static byte[] spoil(SplittableRandom random, byte[] request) {
    byte[] spoilt = request.clone();
    int at = random.nextInt(spoilt.length);
    int end = Math.min(spoilt.length, at + 4);
    switch (random.nextInt(4)) {
      case 0 -> spoilt = Arrays.copyOf(spoilt, at);
      case 1 -> spoilt[at] = (byte) random.nextInt(256);
      case 2 -> Arrays.fill(spoilt, at, end, (byte) 0x7f);
      default -> Arrays.fill(spoilt, at, end, (byte) 0xff);
    }
    return spoilt;
  }
}
