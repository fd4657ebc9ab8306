package skytile.owner;

import it.unimi.dsi.fastutil.HashCommon;
import skytile.cluster.Charter;
import skytile.sky.Healpix;
import skytile.world.BadInput;

/**
 * One of some disjoint parts of the stream. An object's part follows from its id alone.
 *
 * @param isByPlace whether neighbours share a part, so that its reader has them read together
 */
public record StreamPart(int index, int count, boolean isByPlace) {
  public static final int MAX_COUNT = 1024;
  public static final StreamPart WHOLE = new StreamPart(0, 1);

  /** An object never changes its part, so surveys that began under earlier recipes keep theirs. */
  private static final int FIRST_RECIPE_BY_PLACE = 3;

  /**
   * The usual order of tiles. A survey with another has the same parts, which cost more to read.
   */
  private static final int CELL_ORDER = 10;

  public StreamPart {
    if (index < 0 || index >= count || count > MAX_COUNT) {
      throw new BadInput(
          "part %s/%s is not I/N with 0 <= I < N <= %s".formatted(index, count, MAX_COUNT));
    }
  }

  /** As a subscriber names it. */
  public StreamPart(int index, int count) {
    this(index, count, false);
  }

  /** The part of this name in a survey whose first exposure has a recipe. */
  public StreamPart inSurveyFrom(int firstRecipe) {
    return new StreamPart(index, count, count > 1 && firstRecipe >= FIRST_RECIPE_BY_PLACE);
  }

  public boolean holds(long objectId) {
    return index == partOf(objectId);
  }

  /** The index of the one that holds an object, among this part and its fellows. */
  public int partOf(long objectId) {
    return indexOf(
        isByPlace
            ? spreadOf(Charter.hashOf(Healpix.parent(objectId, CELL_ORDER)))
            : HashCommon.murmurHash3(objectId));
  }

  /** False only if none of a shard's objects is in this part. */
  boolean meets(int shard, Charter charter) {
    if (!isByPlace || charter.tileOrder() != CELL_ORDER) {
      return true;
    }
    // All tiles of a shard have these bits of their hash in common.
    long common = Long.lowestOneBit(charter.shards()) - 1;
    return indexOf(spreadOf(shard & common)) <= index
        && index <= indexOf(spreadOf(shard | ~common));
  }

  /**
   * The lowest bits of a tile's hash choose its shard, and here they count the most. So a part is
   * some whole shards, and no leaf of an index is read for two parts.
   */
  private static long spreadOf(long hash) {
    return Long.reverse(hash);
  }

  private int indexOf(long spread) {
    return (int) Math.unsignedMultiplyHigh(spread, count);
  }
}
