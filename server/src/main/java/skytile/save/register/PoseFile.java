package skytile.save.register;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.coverage.PoseShelf;

/**
 * A shelf in a sparse file that ends with the process. An exposure's id gives its slot, so it needs
 * no index. A slot is that id, the pose, and a checksum of both. One that is empty, torn, damaged
 * or another exposure's gives nothing, and the search then reads the exposure's chips.
 */
final class PoseFile implements PoseShelf {
  /** Gives an empty file. */
  interface Opener {
    FileChannel open() throws IOException;
  }

  /** Ten years of exposures. It is a prime, so ids that rise in even steps use them all. */
  static final int SLOTS = 4_400_021;

  private static final Logger LOG = LoggerFactory.getLogger(PoseFile.class);
  private static final int CHECKED_BYTES = Long.BYTES + BYTES;
  private static final int SLOT_BYTES = CHECKED_BYTES + Integer.BYTES;

  private final Opener opener;
  private volatile @Nullable FileChannel file;

  PoseFile(Opener opener) {
    this.opener = opener;
  }

  @Override
  public synchronized void put(long exposureId, ByteBuffer pose) {
    ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES).putLong(exposureId).put(pose);
    try {
      FileChannel open = file;
      if (open == null || !open.isOpen()) { // An interrupt of any reader closes it.
        open = opener.open();
        file = open;
      }
      open.write(slot.putInt(checksum(slot)).flip(), place(exposureId));
    } catch (IOException e) {
      LOG.debug("the pose of exposure {} cannot be kept: {}", exposureId, e.toString());
    }
  }

  @Override
  public @Nullable ByteBuffer get(long exposureId) {
    FileChannel open = file;
    ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
    try {
      return open != null
              && open.read(slot, place(exposureId)) == SLOT_BYTES
              && slot.getLong(0) == exposureId
              && slot.getInt(CHECKED_BYTES) == checksum(slot)
          ? slot.slice(Long.BYTES, BYTES)
          : null;
    } catch (IOException e) {
      LOG.debug("the pose of exposure {} cannot be read: {}", exposureId, e.toString());
      return null;
    }
  }

  private static long place(long exposureId) {
    return (long) Math.floorMod(exposureId, SLOTS) * SLOT_BYTES;
  }

  private static int checksum(ByteBuffer slot) {
    CRC32C sum = new CRC32C();
    sum.update(slot.slice(0, CHECKED_BYTES));
    return (int) sum.getValue();
  }
}
