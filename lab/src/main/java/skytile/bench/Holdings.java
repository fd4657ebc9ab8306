package skytile.bench;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.CRC32C;
import skytile.exposure.Ids;
import skytile.world.Bisection;

/**
 * All that is kept of a stream in a paced run: for each whole block, its exposure, count, size,
 * checksum and time. An Arrow batch or a JSON line is a block too. One thread writes, and others
 * may read the blocks once it has ended.
 */
final class Holdings {
  private final LongArrayList exposures = new LongArrayList();
  private final LongArrayList nanos = new LongArrayList();
  private final IntArrayList counts = new IntArrayList();
  private final IntArrayList sizes = new IntArrayList();
  private final IntArrayList checksums = new IntArrayList();
  private final long until;
  private volatile long completeThrough;
  private final LongAdder alerts = new LongAdder();
  private final LongAdder bytes = new LongAdder();

  Holdings(long from, long until) {
    this.completeThrough = from - 1;
    this.until = until;
  }

  /**
   * Notes a block that has just come.
   *
   * @param sentBytes its size as it was sent, perhaps compressed
   */
  void add(long firstAlertId, int count, int sentBytes, CRC32C checksum) {
    long exposure = Ids.exposureOf(firstAlertId);
    if (exposure <= completeThrough || exposure < lastExposure() || exposure > until || count < 1) {
      throw new IllegalStateException("the block of alert " + firstAlertId + " is out of order");
    }
    exposures.add(exposure);
    nanos.add(System.nanoTime());
    counts.add(count);
    sizes.add(sentBytes);
    alerts.add(count);
    bytes.add(sentBytes);
    checksums.add((int) checksum.getValue());
  }

  void complete(long through) {
    completeThrough = Math.max(completeThrough, through);
  }

  /** The node has said that every alert up to this exposure has been sent. */
  long completeThrough() {
    return completeThrough;
  }

  /** So far. Any thread may ask. */
  long alerts() {
    return alerts.sum();
  }

  long bytes() {
    return bytes.sum();
  }

  long lastExposure() {
    return exposures.isEmpty() ? 0 : exposures.getLong(exposures.size() - 1);
  }

  /** The first block of this exposure or a later one, or else the number of blocks. */
  int firstBlockFrom(long exposure) {
    return Bisection.first(exposures.size(), block -> exposures.getLong(block) >= exposure);
  }

  int count(int block) {
    return counts.getInt(block);
  }

  int sentBytes(int block) {
    return sizes.getInt(block);
  }

  int checksum(int block) {
    return checksums.getInt(block);
  }

  long nanos(int block) {
    return nanos.getLong(block);
  }
}
