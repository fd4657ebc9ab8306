package skytile.catalog;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import skytile.sky.Vector;

/**
 * Finds the rows of one catalogue that are nearest to some directions. It never answers from less
 * than all rows: if it needs a page that cannot be read, it throws {@link
 * skytile.world.Unavailable}. One thread uses it, for one batch.
 */
public final class CatalogSearch {
  /** As a place: no row is near enough. */
  public static final long NOWHERE = -1;

  /** As a reach: each row's own radius. */
  public static final double OWN_RADII = Double.POSITIVE_INFINITY;

  /** Neighbours need the same few pages, and all threads share the lock of the shelf's cache. */
  private static final int PAGES_AT_HAND = 64;

  /** Alerts come in the order of their cells, so some hundreds in a row lie within this chord. */
  private static final double NEIGHBOURHOOD = Vector.chordOf(240);

  /** With more pages than this in a neighbourhood, the whole tree is the quicker way. */
  private static final int MOST_NEARBY = 16;

  private final CatalogShelf shelf;
  private final String hash;
  private final CatalogIndex index;
  private final double reachSquared;
  private final Sought sought;
  private final @Nullable CatalogPage[] atHand = new CatalogPage[PAGES_AT_HAND];
  private final IntConsumer searchPage;
  private final IntArrayList nearby = new IntArrayList();
  private @Nullable Vector anchor;

  /** Only rows within the reach count, the rim included. */
  public CatalogSearch(CatalogShelf shelf, String hash, double reachArcsec) {
    this.shelf = shelf;
    this.hash = hash;
    index = shelf.index(hash);
    reachSquared = Vector.chordSquaredOf(reachArcsec);
    sought = new Sought(reachArcsec == OWN_RADII);
    searchPage = number -> page(number).search(sought);
  }

  /** The place of the nearest row, which is under 2^53, or {@link #NOWHERE}. */
  public long nearest(Vector direction) {
    sought.x = direction.x();
    sought.y = direction.y();
    sought.z = direction.z();
    sought.chordSquared = reachSquared;
    sought.row = Integer.MAX_VALUE;
    sought.place = NOWHERE;
    if (anchor == null || anchor.chordSquared(direction) > NEIGHBOURHOOD * NEIGHBOURHOOD) {
      anchor = direction;
      nearby.clear();
      // The margin is far above any rounding.
      index.tiles().gather(sought, 1.001 * NEIGHBOURHOOD, MOST_NEARBY, nearby);
    }
    if (nearby.size() <= MOST_NEARBY) {
      index.tiles().searchAmong(nearby, sought, searchPage);
    } else {
      index.tiles().search(sought, searchPage);
    }
    return sought.place;
  }

  /** To the row that was last found, and infinite if there was none. */
  public double separationArcsec() {
    return sought.place == NOWHERE
        ? Double.POSITIVE_INFINITY
        : Vector.arcsecOfChordSquared(sought.chordSquared);
  }

  /** A row's number in the table that the catalogue was made from, from 0. */
  public int row(long place) {
    return page(CatalogPage.pageOf(place)).row((int) place);
  }

  /** A long, of which the least is null, or the bits of a double. */
  public long bits(long place, int column) {
    return page(CatalogPage.pageOf(place)).bits((int) place, column);
  }

  private CatalogPage page(int number) {
    CatalogPage page = atHand[number % PAGES_AT_HAND];
    if (page == null || page.number() != number) {
      page = atHand[number % PAGES_AT_HAND] = shelf.page(hash, index, number);
    }
    return page;
  }
}
