package skytile.table.parquet;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.xerial.snappy.Snappy;
import skytile.table.NativeCodecs;
import skytile.world.BadInput;
import skytile.world.Gzip;

/**
 * Unpacks a Parquet page to no more than its declared size. Parquet's own codecs trust the page.
 */
final class ParquetCodecs {
  private ParquetCodecs() {}

  static byte[] unpack(CompressionCodec codec, byte[] packed, int size) throws IOException {
    InputStream in = new ByteArrayInputStream(packed);
    byte[] page =
        switch (size == 0 ? CompressionCodec.UNCOMPRESSED : codec) {
          case UNCOMPRESSED -> size == 0 ? new byte[0] : packed;
          case SNAPPY -> {
            NativeCodecs.requireSnappy();
            yield Snappy.isValidCompressedBuffer(packed)
                    && Snappy.uncompressedLength(packed) == size
                ? Snappy.uncompress(packed)
                : new byte[0];
          }
          case GZIP -> read(Gzip.unpacking(in), size);
          case ZSTD -> {
            NativeCodecs.requireZstandard();
            yield read(new ZstdInputStreamNoFinalizer(in, RecyclingBufferPool.INSTANCE), size);
          }
          case LZ4_RAW -> read(new BlockLZ4CompressorInputStream(in), size);
          default ->
              throw new BadInput(
                  "Parquet compressed with " + codec + " cannot be read; use Snappy, zstd or gzip");
        };
    if (page.length != size) {
      throw new IOException("a page does not unpack to the size that it declares");
    }
    return page;
  }

  /** Asks for a byte too many, so that the codec reaches its checksum. */
  private static byte[] read(InputStream unpacking, int size) throws IOException {
    try (unpacking) {
      return unpacking.readNBytes(Math.addExact(size, 1));
    }
  }
}
