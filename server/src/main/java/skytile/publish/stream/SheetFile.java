package skytile.publish.stream;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.alert.Recipe;
import skytile.owner.AlertKeys;
import skytile.owner.Heads;
import skytile.world.Disk;

/**
 * One of the {@link SheetFiles}: the heads end to end, and then each row's key and end. Only the
 * process that wrote it knows its rows and its checksum. One thread at a time may use it.
 */
final class SheetFile {
  private static final Logger LOG = LoggerFactory.getLogger(SheetFile.class);
  private static final String PREFIX = "sheet-";
  private static final int ROW_BYTES = Sheet.KEY_BYTES + Integer.BYTES;

  private final Disk disk;
  private final String name;
  private int rows;
  private int bytes;
  private long checksum;

  SheetFile(Disk disk, long number) {
    this.disk = disk;
    name = PREFIX + number;
  }

  /** Deletes what an earlier process has left. */
  static void deleteAll(Disk disk) {
    try {
      disk.list().stream().filter(it -> it.startsWith(PREFIX)).forEach(it -> delete(disk, it));
    } catch (UncheckedIOException e) {
      LOG.warn("old files named {}* stay until the next start: {}", PREFIX, e.getMessage());
    }
  }

  int bytes() {
    return bytes;
  }

  /** False if the disk failed. */
  boolean write(Heads heads) {
    rows = heads.size();
    AlertKeys keys = heads.keys();
    ByteBuffer table = ByteBuffer.allocate(rows * ROW_BYTES);
    for (int row = 0; row < rows; row++) {
      table.putLong(keys.objectIds()[row]).putLong(keys.alertIds()[row]);
      table.putInt(keys.curveBytes()[row]).putInt(heads.end(row));
    }
    bytes = heads.start(rows) + table.capacity();
    CRC32C sum = new CRC32C();
    sum.update(heads.bytes(), 0, heads.start(rows));
    sum.update(table.array());
    checksum = sum.getValue();
    try (Disk.Output file = disk.create(name)) {
      file.append(heads.bytes(), 0, heads.start(rows));
      file.append(table.array(), 0, table.capacity());
      return true;
    } catch (UncheckedIOException e) {
      LOG.debug("{} could not be written", name, e);
      return false;
    }
  }

  /** Empty if it cannot be read, or is not as it was written. */
  Optional<Heads> read(Recipe recipe) {
    try {
      return disk.read(name).filter(this::isIntact).map(content -> parse(content, recipe));
    } catch (UncheckedIOException e) {
      LOG.debug("{} could not be read", name, e);
      return Optional.empty();
    }
  }

  void delete() {
    delete(disk, name);
  }

  private static void delete(Disk disk, String name) {
    try {
      disk.delete(name);
    } catch (UncheckedIOException e) {
      LOG.warn("{} stays until the next start: {}", name, e.getMessage());
    }
  }

  private boolean isIntact(byte[] content) {
    CRC32C sum = new CRC32C();
    sum.update(content);
    return bytes > 0 && content.length == bytes && sum.getValue() == checksum;
  }

  private Heads parse(byte[] content, Recipe recipe) {
    ByteBuffer table = ByteBuffer.wrap(content).position(bytes - rows * ROW_BYTES);
    AlertKeys keys = new AlertKeys(new long[rows], new long[rows], new int[rows]);
    int[] ends = new int[rows];
    for (int row = 0; row < rows; row++) {
      keys.objectIds()[row] = table.getLong();
      keys.alertIds()[row] = table.getLong();
      keys.curveBytes()[row] = table.getInt();
      ends[row] = table.getInt();
    }
    return new Heads(keys, recipe, content, ends);
  }
}
