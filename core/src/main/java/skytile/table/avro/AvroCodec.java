package skytile.table.avro;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.tukaani.xz.BasicArrayCache;
import org.tukaani.xz.XZInputStream;
import org.xerial.snappy.Snappy;
import skytile.table.NativeCodecs;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.SegmentStream;
import skytile.world.BadInput;

/** Unpacks Avro blocks within a budget. Avro's own codecs unpack whatever they are given. */
enum AvroCodec {
  NULL(0),
  DEFLATE(256),
  SNAPPY(0),
  ZSTANDARD(1 << 10),
  BZIP2(8 << 10),
  XZ(8 << 10);

  static final int MAX_BLOCK_BYTES = 256 << 20;
  private static final int STEP_BYTES = 1 << 20;
  private static final int XZ_MEMORY_KIB = 70 << 10;

  /** A block of a few bytes can ask for all of that memory, so few are unpacked at once. */
  private static final Semaphore XZ_DECODERS =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / (512 << 20), 1, 3));

  /** What a block is charged for starting the decoder, so that a flood of tiny ones is bounded. */
  private final int startBytes;

  AvroCodec(int startBytes) {
    this.startBytes = startBytes;
  }

  static AvroCodec named(String name) {
    return Arrays.stream(values())
        .filter(codec -> codec.name().toLowerCase(Locale.ROOT).equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new BadInput(
                    "the Avro codec "
                        + Row.quote(name)
                        + " is not one of null, deflate, snappy, zstandard, bzip2, xz"));
  }

  MemorySegment unpack(MemorySegment block, ReadBudget budget) throws IOException {
    budget.spend(startBytes);
    InputStream packed = new SegmentStream(block);
    return switch (this) {
      case NULL -> block;
      case SNAPPY -> unpackSnappy(block, budget);
      case DEFLATE -> {
        try (Inflater raw = new Inflater(true)) {
          yield drain(new InflaterInputStream(packed, raw, 8192), (int) block.byteSize(), budget);
        }
      }
      case ZSTANDARD -> {
        NativeCodecs.requireZstandard();
        yield drain(
            new ZstdInputStreamNoFinalizer(packed, RecyclingBufferPool.INSTANCE),
            (int) block.byteSize(),
            budget);
      }
      case BZIP2 -> drain(new BZip2CompressorInputStream(packed), (int) block.byteSize(), budget);
      case XZ -> {
        XZ_DECODERS.acquireUninterruptibly();
        try {
          yield drain(
              new XZInputStream(packed, XZ_MEMORY_KIB, BasicArrayCache.getInstance()),
              (int) block.byteSize(),
              budget);
        } finally {
          XZ_DECODERS.release();
        }
      }
    };
  }

  static int checkBlockSize(long bytes) {
    if (bytes < 0 || bytes > MAX_BLOCK_BYTES) {
      throw new BadInput.TooLarge(
          "an Avro block holds more than the limit of " + MAX_BLOCK_BYTES + " bytes");
    }
    return (int) bytes;
  }

  private static MemorySegment drain(InputStream in, int packedBytes, ReadBudget budget)
      throws IOException {
    try (in) {
      byte[] out = new byte[Math.min(STEP_BYTES, 2 * packedBytes) + 64];
      int size = 0;
      for (int count;
          (count = in.read(out, size, Math.min(STEP_BYTES, out.length - size))) >= 0; ) {
        budget.spend(count);
        size = checkBlockSize((long) size + count);
        if (size == out.length) {
          out = Arrays.copyOf(out, Math.min(2 * size, MAX_BLOCK_BYTES + 1));
        }
      }
      return MemorySegment.ofArray(out).asSlice(0, size);
    }
  }

  private static MemorySegment unpackSnappy(MemorySegment packed, ReadBudget budget)
      throws IOException {
    NativeCodecs.requireSnappy();
    // The library needs a copy, which is paid for first, as part of what the block unpacks to.
    long paid = packed.byteSize() / 2;
    budget.spend(paid);
    byte[] block = packed.toArray(ValueLayout.JAVA_BYTE);
    int length = block.length - Integer.BYTES;
    if (length < 1 || !Snappy.isValidCompressedBuffer(block, 0, length)) {
      throw new IOException("a Snappy block is not valid");
    }
    int size = checkBlockSize(Snappy.uncompressedLength(block, 0, length));
    budget.spend(Math.max(0, size - paid));
    byte[] out = new byte[size];
    Snappy.uncompress(block, 0, length, out, 0);
    CRC32 checksum = new CRC32();
    checksum.update(out);
    if ((int) checksum.getValue() != ByteBuffer.wrap(block).getInt(length)) {
      throw new IOException("a Snappy block fails its checksum");
    }
    return MemorySegment.ofArray(out);
  }
}
