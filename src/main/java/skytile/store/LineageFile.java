package skytile.store;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import skytile.ledger.Lineage;
import skytile.wire.Checksum;
import skytile.world.Disk;

/**
 * The history that a store's shards are part of. It is durable before any manifest that needs it.
 *
 * <pre>version 4, exposure id 8, digest 8, CRC-32C of all those 4 (all big-endian)</pre>
 */
final class LineageFile {
  private static final String FILE = "lineage";
  private static final int CHECKED_BYTES = 20;

  private final Disk disk;
  private Supplier<Lineage> source = () -> Lineage.NONE;
  private Lineage written = Lineage.NONE;

  LineageFile(Disk disk) {
    this.disk = disk;
  }

  Lineage read() {
    return disk.read(FILE)
        .filter(bytes -> bytes.length == CHECKED_BYTES + Integer.BYTES)
        .filter(
            bytes ->
                ByteBuffer.wrap(bytes).getInt(CHECKED_BYTES)
                    == Checksum.of(bytes, 0, CHECKED_BYTES))
        .map(ByteBuffer::wrap)
        .map(in -> new Lineage(in.getLong(4), in.getLong(12)))
        .orElse(Lineage.NONE);
  }

  synchronized void takeFrom(Supplier<Lineage> newSource) {
    source = newSource;
  }

  synchronized void renew() {
    Lineage now = source.get();
    if (!now.equals(written)) {
      ByteBuffer out = ByteBuffer.allocate(CHECKED_BYTES + Integer.BYTES);
      out.putInt(Manifest.VERSION).putLong(now.exposureId()).putLong(now.digest());
      disk.write(FILE, out.putInt(Checksum.of(out.array(), 0, CHECKED_BYTES)).array());
      written = now;
    }
  }
}
