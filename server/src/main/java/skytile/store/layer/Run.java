package skytile.store.layer;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import skytile.store.Region;
import skytile.store.index.RunFile;
import skytile.store.index.SkyCells;

/**
 * A layer on disk, which is one immutable file or a section of one. Each checksum lies in the block
 * above what it covers, and the topmost in the manifest, so a byte is trusted only as part of the
 * very file that the manifest names.
 */
public abstract class Run implements Layer {
  /**
   * How the manifest names a run.
   *
   * @param number of its own file, or of the flush file in which it starts at {@code offset}
   */
  public record Label(
      long number,
      int format,
      long bytes,
      int footerBytes,
      int footerChecksum,
      Region region,
      boolean isSection,
      long offset) {
    public Label(
        long number, int format, long bytes, int footerBytes, int footerChecksum, Region region) {
      this(number, format, bytes, footerBytes, footerChecksum, region, false, 0);
    }

    public Label through(long exposureId) {
      Region covered = new Region(region.fromKey(), region.toKey(), region.after(), exposureId);
      return new Label(number, format, bytes, footerBytes, footerChecksum, covered);
    }

    /** The same run, as a file of its own. */
    public Label numbered(long other) {
      return new Label(other, format, bytes, footerBytes, footerChecksum, region);
    }

    public Label asSectionAt(long position) {
      return new Label(number, format, bytes, footerBytes, footerChecksum, region, true, position);
    }
  }

  public final RunFile file;
  private final Label label;
  private final AtomicInteger holders = new AtomicInteger(1);

  public Run(Label label, RunFile file) {
    this.label = label;
    this.file = file;
  }

  public static byte[] header(int format) {
    return ("skyrun" + format + "\n").getBytes(StandardCharsets.US_ASCII);
  }

  /** Checks the run's length and its header too. */
  public static byte[] footer(RunFile file, Label label) {
    if (file.size() != label.bytes()) {
      throw file.damage("has %s bytes, not %s".formatted(file.size(), label.bytes()));
    }
    byte[] header = header(label.format());
    if (!Arrays.equals(file.read(0, header.length), header)) {
      throw file.damage("has a damaged header");
    }
    return file.readChecked(
        label.bytes() - label.footerBytes(), label.footerBytes(), label.footerChecksum());
  }

  public SkyCells sky() {
    return SkyCells.UNKNOWN;
  }

  @Override
  public boolean mayHold(long fromKey, long toKey) {
    return sky().meets(fromKey, toKey);
  }

  public Label label() {
    return label;
  }

  public long number() {
    return label.number();
  }

  public long bytes() {
    return label.bytes();
  }

  @Override
  public Region region() {
    return label.region();
  }

  /** Keeps the file open, even if it is merged away meanwhile. */
  public void hold() {
    holders.incrementAndGet();
  }

  public void release() {
    if (holders.decrementAndGet() == 0) {
      file.close();
    }
  }
}
