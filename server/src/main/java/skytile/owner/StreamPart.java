package skytile.owner;

import it.unimi.dsi.fastutil.HashCommon;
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

  /** Larger cells are cheaper to read, and smaller ones divide a small field more evenly. */
  private static final int CELL_ORDER = 10;

  /**
   * 2^64 over the golden ratio. Its multiples deal any run of cells evenly to any count of parts.
   */
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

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
    long spread =
        isByPlace
            ? Healpix.parent(objectId, CELL_ORDER) * GOLDEN
            : HashCommon.murmurHash3(objectId);
    return Math.unsignedMultiplyHigh(spread, count) == index;
  }
}
