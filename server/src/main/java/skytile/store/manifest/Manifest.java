package skytile.store.manifest;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import skytile.save.ledger.Lineage;
import skytile.store.CorruptData;
import skytile.store.Region;
import skytile.store.layer.Run;
import skytile.store.migration.runs.PlainRun;
import skytile.wire.Checksum;
import skytile.wire.Wire;

/**
 * A shard's durable state: its runs, by their exposures and then their keys, and the last exposure
 * that they hold.
 *
 * <pre>
 * format 4, shard 4
 * in formats 2 and 3: this record, in the wire format
 * in format 1: position 8, and for each run its number 8, bytes 8 and footer's CRC-32C 4
 * CRC-32C of all the above 4                                              (all big-endian)
 * </pre>
 *
 * @param sequence the number of the last {@link FlushList} when it was written. With none it is 0,
 *     and the manifest is of format 2, as in a backup
 */
public record Manifest(Lineage position, List<Run.Label> runs, long sequence) {
  static final int FORMAT = 3;
  public static final Manifest EMPTY = new Manifest(Lineage.NONE, List.of());

  private static final int UNLISTED_FORMAT = 2;
  private static final int HEADER_BYTES = 8;

  public Manifest(Lineage position, List<Run.Label> runs) {
    this(position, runs, 0);
  }

  public Manifest numbered(long list) {
    return new Manifest(position, runs, list);
  }

  public static Manifest of(Lineage position, List<Run> runs) {
    return new Manifest(position, runs.stream().map(Run::label).toList());
  }

  /**
   * Whether its runs hold all exposures up to some key. Those of a {@code Consignment} need not.
   */
  boolean isOneLevelFromItsStart() {
    long key = 0;
    for (Run.Label run : runs) {
      if (!run.region().equals(new Region(key, run.region().toKey(), 0, position.exposureId()))) {
        return false;
      }
      key = run.region().toKey();
    }
    return true;
  }

  /** The last exposure, up to this one, that no run lies across. */
  public long lastSeamUpTo(long id) {
    long earliest =
        runs.stream()
            .map(Run.Label::region)
            .filter(it -> it.through() > id)
            .mapToLong(Region::after)
            .reduce(id, Math::min);
    return earliest == id ? id : lastSeamUpTo(earliest);
  }

  public byte[] encode(int shard) {
    byte[] header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(sequence == 0 ? UNLISTED_FORMAT : FORMAT)
            .putInt(shard)
            .array();
    byte[] body = Wire.encode(header, Manifest.class, this);
    return ByteBuffer.allocate(body.length + 4)
        .put(body)
        .putInt(Checksum.of(body, 0, body.length))
        .array();
  }

  public static Manifest decode(int shard, byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int end = bytes.length - 4;
    if (end < 16 || in.getInt(end) != Checksum.of(bytes, 0, end)) {
      throw new CorruptData("the manifest of shard " + shard + " fails its checksum");
    }
    int format = in.getInt();
    if (format < PlainRun.FORMAT || format > FORMAT) {
      // Not CorruptData, which would have good data replaced.
      throw new IllegalStateException(
          "shard %s is stored in format %s, and this release reads up to %s: run a newer release"
              .formatted(shard, format, FORMAT));
    }
    if (in.getInt() != shard) {
      throw new CorruptData("the manifest of shard " + shard + " is another shard's");
    }
    return format == PlainRun.FORMAT
        ? decodeFormat1(in.limit(end))
        : (Manifest) Wire.decode(Manifest.class, Arrays.copyOf(bytes, end), HEADER_BYTES);
  }

  /** Its runs record no ranges, so they share one region, and are merged only all together. */
  private static Manifest decodeFormat1(ByteBuffer in) {
    Region all = Region.ofExposures(0, in.getLong());
    List<Run.Label> runs = new ArrayList<>();
    while (in.hasRemaining()) {
      runs.add(
          new Run.Label(
              in.getLong(),
              PlainRun.FORMAT,
              in.getLong(),
              PlainRun.FOOTER_BYTES,
              in.getInt(),
              all));
    }
    return new Manifest(Lineage.unstamped(all.through()), List.copyOf(runs));
  }
}
