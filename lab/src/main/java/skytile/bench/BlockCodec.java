package skytile.bench;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Decompresses one subscriber's blocks. Avro's own codecs start anew for each block and work in
 * small pieces, which took a fifth of the readers' time.
 */
sealed interface BlockCodec extends AutoCloseable {
  /** Gives the length, or -1 if that is more than the room. It throws if the block is unsound. */
  int decompress(byte[] packed, int size, byte[] room);

  @Override
  void close();

  /** The block, in this room or a larger one. */
  default ByteBuffer open(byte[] packed, int size, byte[] room) {
    int length = room.length < size ? -1 : decompress(packed, size, room);
    return length < 0
        ? open(packed, size, new byte[2 * Math.max(size, room.length)])
        : ByteBuffer.wrap(room, 0, length);
  }

  final class Deflate implements BlockCodec {
    private final Inflater inflater = new Inflater(true);

    @Override
    public int decompress(byte[] packed, int size, byte[] room) {
      inflater.reset();
      inflater.setInput(packed, 0, size);
      try {
        int length = inflater.inflate(room);
        if (!inflater.finished() && length < room.length) {
          throw new DataFormatException("it ends too soon");
        }
        return inflater.finished() ? length : -1;
      } catch (DataFormatException e) {
        throw new IllegalStateException("a block is not in deflate", e);
      }
    }

    @Override
    public void close() {
      inflater.close();
    }
  }

  final class Zstandard implements BlockCodec {
    private final ZstdDecompressCtx context = new ZstdDecompressCtx();

    @Override
    public int decompress(byte[] packed, int size, byte[] room) {
      try {
        return context.decompressByteArray(room, 0, room.length, packed, 0, size);
      } catch (ZstdException e) {
        if (e.getErrorCode() != Zstd.errDstSizeTooSmall()) {
          throw e;
        }
        return -1;
      }
    }

    @Override
    public void close() {
      context.close();
    }
  }
}
