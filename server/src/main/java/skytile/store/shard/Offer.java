package skytile.store.shard;

import java.util.List;
import java.util.stream.Stream;
import skytile.save.ledger.Lineage;
import skytile.store.Region;
import skytile.store.layer.PackedRun;
import skytile.store.layer.Run;

/**
 * What one store has of some shards for the exposures {@code (after, through]}, as runs that
 * another store can take as they are. A label holds its run's topmost checksum, so whatever bytes
 * come later, and from wherever, only that very run passes. docs/internals/copies.md has the
 * protocol.
 */
public record Offer(long after, long through, List<Lot> lots) {
  /**
   * One shard's share. Its runs and regions do not overlap, and together hold all of it.
   *
   * @param source the position of the replica that it came from, and so its history
   * @param paged what no sound run holds by itself, and is too large to pack at once
   */
  public record Lot(int shard, Lineage source, List<OfferedRun> runs, List<Region> paged) {}

  /** A run, with all its bytes if they are few, and otherwise with none. */
  public record OfferedRun(Run.Label label, byte[] bytes) {}

  /** Some bytes of the run that has this topmost checksum. */
  public record Stretch(int shard, int run, long offset, int length) {}

  /** The bytes that one read may ask for. */
  public static final int READ_BYTES = 1 << 20;

  /** An offer ends with the shard that takes its own bytes past this. */
  public static final int MESSAGE_BYTES = 2 << 20;

  /** A run that is no larger comes with the offer. So a read names few runs. */
  static final int ENCLOSED_BYTES = 64 << 10;

  /** The stretches in one read, at most. */
  public static final int READ_STRETCHES = READ_BYTES / ENCLOSED_BYTES;

  public List<Integer> shards() {
    return lots.stream().map(Lot::shard).toList();
  }

  /** Those of its runs, or 0 if any has yet to be read from the giver. */
  public long bytesIfAllEnclosed() {
    List<OfferedRun> runs = lots.stream().flatMap(lot -> lot.runs().stream()).toList();
    return runs.stream().allMatch(run -> run.bytes().length == run.label().bytes())
        ? runs.stream().mapToLong(run -> run.bytes().length).sum()
        : 0;
  }

  /** The same for a taker of release 4.1, which gets pages of a shard that has a newer run. */
  public Offer forRelease4() {
    return new Offer(after, through, lots.stream().map(this::forRelease4).toList());
  }

  private Lot forRelease4(Lot lot) {
    return lot.runs().stream().allMatch(run -> run.label().format() < PackedRun.FORMAT)
        ? lot
        : new Lot(
            lot.shard(), lot.source(), List.of(), List.of(Region.ofExposures(after, through)));
  }

  /** With the later shards of another offer of the same exposures. */
  public Offer then(Offer next) {
    return new Offer(after, through, Stream.concat(lots.stream(), next.lots.stream()).toList());
  }
}
