package skytile.store.shard;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A layer on disk, which is one immutable file or a section of one. Each checksum lies in the block
 * above what it covers, and the topmost in the manifest, so a byte is trusted only as part of the
 * very file that the manifest names.
 */
abstract sealed class Run implements Layer permits PlainRun, PackedRun {
  /**
   * How the manifest names a run.
   *
   * @param number of its own file, or of the flush file in which it starts at {@code offset}
   */
  record Label(
      long number,
      int format,
      long bytes,
      int footerBytes,
      int footerChecksum,
      Region region,
      boolean isSection,
      long offset) {
    Label(long number, int format, long bytes, int footerBytes, int footerChecksum, Region region) {
      this(number, format, bytes, footerBytes, footerChecksum, region, false, 0);
    }

    Label through(long exposureId) {
      Region covered = new Region(region.fromKey(), region.toKey(), region.after(), exposureId);
      return new Label(number, format, bytes, footerBytes, footerChecksum, covered);
    }

    /** The same run, as a file of its own. */
    Label numbered(long other) {
      return new Label(other, format, bytes, footerBytes, footerChecksum, region);
    }

    Label asSectionAt(long position) {
      return new Label(number, format, bytes, footerBytes, footerChecksum, region, true, position);
    }
  }

  final RunFile file;
  private final Label label;
  private final AtomicInteger holders = new AtomicInteger(1);

  Run(Label label, RunFile file) {
    this.label = label;
    this.file = file;
  }

  static byte[] header(int format) {
    return ("skyrun" + format + "\n").getBytes(StandardCharsets.US_ASCII);
  }

  /**
   * The caller holds the run, and must {@link #release} it. A section is not read yet: a node has
   * thousands, and one that is damaged must not keep its shard shut.
   */
  static Run open(RunFile file, Label label) {
    try {
      if (label.isSection()) {
        if (file.size() != label.bytes()) {
          file.markDamaged();
        }
        return new PackedRun(label, file);
      }
      if (label.format() == PlainRun.FORMAT) {
        return new PlainRun(label, file, footer(file, label));
      }
      PackedRun run = new PackedRun(label, file);
      run.sky();
      return run;
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Checks the run's length and its header too. */
  static byte[] footer(RunFile file, Label label) {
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

  SkyCells sky() {
    return SkyCells.UNKNOWN;
  }

  @Override
  public boolean mayHold(long fromKey, long toKey) {
    return sky().meets(fromKey, toKey);
  }

  Label label() {
    return label;
  }

  long number() {
    return label.number();
  }

  long bytes() {
    return label.bytes();
  }

  @Override
  public Region region() {
    return label.region();
  }

  /** Keeps the file open, even if it is merged away meanwhile. */
  void hold() {
    holders.incrementAndGet();
  }

  void release() {
    if (holders.decrementAndGet() == 0) {
      file.close();
    }
  }
}
