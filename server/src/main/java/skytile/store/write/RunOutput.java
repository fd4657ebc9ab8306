package skytile.store.write;

import java.util.Arrays;
import skytile.world.Disk;
import skytile.world.Invariants;

/** A run's file while it is written. After a failure it can only be closed. */
public final class RunOutput implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Syncing as it goes keeps a large run from piling up writes in front of the log's. */
  private static final long SYNC_BYTES = 8 << 20;

  private final Disk.Output output;
  private byte[] buffer = new byte[1024];
  private int buffered;
  private long position;
  private long syncedPosition;

  /** Whether the file can take no more: a write failed, or it is finished. */
  private boolean broken;

  public RunOutput(Disk.Output output) {
    this.output = output;
  }

  long position() {
    return position;
  }

  public void write(byte[] bytes) {
    write(bytes, 0, bytes.length);
  }

  void write(byte[] bytes, int offset, int length) {
    if (length > BUFFER_BYTES - buffered) {
      drain();
    }
    position += length;
    if (length > BUFFER_BYTES) {
      append(bytes, offset, length);
      return;
    }
    if (buffered + length > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(BUFFER_BYTES, 4 * (buffered + length)));
    }
    System.arraycopy(bytes, offset, buffer, buffered, length);
    buffered += length;
  }

  public void finish() {
    drain();
    broken = true;
    output.sync();
  }

  private void drain() {
    append(buffer, 0, buffered);
    buffered = 0;
  }

  private void append(byte[] bytes, int offset, int length) {
    Invariants.check(!broken, "a run is given up after a failed write");
    broken = true;
    output.append(bytes, offset, length);
    if (position - syncedPosition >= SYNC_BYTES) {
      output.sync();
      syncedPosition = position;
    }
    broken = false;
  }

  @Override
  public void close() {
    output.close();
  }
}
