package skytile.store.write;

/**
 * The store's sizes. None is part of the format, and tests shrink them to reach every level.
 *
 * @param leafEntries entries in one index leaf, the unit of an index read
 * @param directoryEntries leaves that lie together under one directory block
 * @param mergeStepBytes what one call of {@code ShardStore.merge} writes before it returns
 * @param blockDetections the most in one block, the unit of a light curve's read
 * @param runBytes a run ends with the light curve or the visit that takes it past this
 * @param maxDepth as {@code MergePolicy.firstDue} takes it
 */
public record Tuning(
    int leafEntries,
    int directoryEntries,
    long mergeStepBytes,
    int blockDetections,
    long runBytes,
    int maxDepth) {
  public static final Tuning DEFAULT = new Tuning(256, 128, 8 << 20, 512, 256 << 20, 5);

  /** How much of a run is held back, to be written kind by kind: 2 MiB. */
  int heldBytes() {
    return leafEntries << 13;
  }
}
