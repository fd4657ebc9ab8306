package skytile.publish.send;

import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import skytile.alert.LongHistory;
import skytile.alert.Section;
import skytile.exposure.DetectionCodec;

/**
 * Avro's codecs, put together from parts, most of which are not compressed. An Avro block starts
 * with its length, so one that is too long to hold must have a length that is known beforehand.
 * Deflate's stored blocks (RFC 1951, 3.2.4) and Zstandard's raw blocks (RFC 8878, 3.1.1.2) give
 * that.
 */
@SuppressWarnings("ImmutableEnumChecker") // nobody changes the arrays
enum StoredCodec {
  NULL(0, new byte[0], new byte[0]) {
    @Override
    void putHeader(int length, ByteBuffer out) {}

    @Override
    byte[] compress(byte[] part) {
      return part;
    }
  },
  DEFLATE(5, new byte[0], new byte[] {1, 0, 0, -1, -1}) {
    @Override
    void putHeader(int length, ByteBuffer out) {
      out.put((byte) 0).putShort((short) length).putShort((short) ~length);
    }

    @Override
    byte[] compress(byte[] part) {
      return QuickDeflate.compress(part, false);
    }
  },
  /** The frame's header names a window of 128 KiB, and no size or checksum. */
  ZSTANDARD(3, new byte[] {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd, 0, 0x38}, new byte[] {1, 0, 0}) {
    @Override
    void putHeader(int length, ByteBuffer out) {
      out.putShort((short) (length << 3)).put((byte) (length >> 13));
    }

    // The blocks of a frame with the same header, of which none then says that it is the last.
    @Override
    byte[] compress(byte[] part) {
      byte[] frame;
      try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
        frame = zstd.setLevel(1).setWindowLog(WINDOW_LOG).setContentSize(false).compress(part);
      }
      int at = opening.length;
      while ((frame[at] & LAST_BLOCK) == 0) {
        int header =
            (frame[at] & 0xff) | (frame[at + 1] & 0xff) << 8 | (frame[at + 2] & 0xff) << 16;
        at += 3 + ((header & BLOCK_TYPE) == ONE_BYTE_REPEATED ? 1 : header >> 3);
      }
      frame[at] ^= LAST_BLOCK;
      return Arrays.copyOfRange(frame, opening.length, frame.length);
    }
  };

  // Zstandard's window, and the low bits of its blocks' headers.
  private static final int WINDOW_LOG = 17;
  private static final byte LAST_BLOCK = 0b001;
  private static final int BLOCK_TYPE = 0b110;
  private static final int ONE_BYTE_REPEATED = 0b010;

  private static final int BLOCK_BYTES = 0xffff;

  /** A page always has this many blocks, however long its records are. */
  private static final int BLOCKS_A_PAGE =
      Math.ceilDiv(LongHistory.PAGE_DETECTIONS * DetectionCodec.MAX_BYTES, BLOCK_BYTES);

  final byte[] opening;
  final byte[] closing;
  private final int headerBytes;

  StoredCodec(int headerBytes, byte[] opening, byte[] closing) {
    this.headerBytes = headerBytes;
    this.opening = opening;
    this.closing = closing;
  }

  abstract void putHeader(int length, ByteBuffer out);

  /**
   * A part that may lie between stored ones. A body may have only one, since Zstandard's begin with
   * what the last has left of its recent offsets.
   */
  abstract byte[] compress(byte[] part);

  /** A part that is a range of bytes as they are. */
  byte[] store(byte[] bytes, int from, int to) {
    return storeIn(Arrays.copyOfRange(bytes, from, to), Math.ceilDiv(to - from, BLOCK_BYTES));
  }

  /** What storing adds to a page. */
  int bytesAPage() {
    return BLOCKS_A_PAGE * headerBytes;
  }

  /** Stores a section of Avro. */
  Section store(Section plain) {
    return switch (plain) {
      case Section.Ready ready -> {
        int blocks = Math.ceilDiv(ready.weight(), BLOCK_BYTES);
        yield new Section.Made(
            ready.weight() + blocks * headerBytes,
            out -> out.write(storeIn(ready.bytes(), blocks)));
      }
      case Section.Pages pages ->
          new Section.Pages(
              pages.layout(), new StoredPages(this, pages.format()), pages.onlyWithdrawn());
    };
  }

  private record StoredPages(StoredCodec codec, Section.PageFormat plain)
      implements Section.PageFormat {
    @Override
    public byte[] render(byte[] records, int firstRow) {
      return codec.storeIn(plain.render(records, firstRow), BLOCKS_A_PAGE);
    }
  }

  /** What comes before a body that is one block of this length. */
  byte[] startOfOneBlock(int length) {
    ByteBuffer out =
        ByteBuffer.allocate(opening.length + headerBytes).order(ByteOrder.LITTLE_ENDIAN);
    putHeader(length, out.put(opening));
    return out.array();
  }

  private byte[] storeIn(byte[] bytes, int blocks) {
    ByteBuffer out =
        ByteBuffer.allocate(bytes.length + blocks * headerBytes).order(ByteOrder.LITTLE_ENDIAN);
    for (int block = 0, at = 0; block < blocks; block++) {
      int length = Math.ceilDiv(bytes.length - at, blocks - block);
      putHeader(length, out);
      out.put(bytes, at, length);
      at += length;
    }
    return out.array();
  }
}
