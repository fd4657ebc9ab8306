package skytile.catalog;

import org.jspecify.annotations.Nullable;
import skytile.sky.Vector;

/**
 * Finds the rows of one catalogue that are nearest to some directions. It never answers from less
 * than all rows: if it needs a page that cannot be read, it throws {@link
 * skytile.world.Unavailable}. One thread uses it, for one batch, and not after that has happened.
 */
public final class CatalogSearch {
  /** As a place: no row is near enough. */
  public static final long NOWHERE = -1;

  /** As a reach: each row's own radius. */
  public static final double OWN_RADII = Double.POSITIVE_INFINITY;

  /** Neighbours need the same few pages, and all threads share the lock of the shelf's cache. */
  private static final int PAGES_AT_HAND = 64;

  private final CatalogShelf shelf;
  private final String hash;
  private final CatalogIndex index;
  private final double reachSquared;
  private final Sought.Nearest sought;
  private final Sought.Neighbourhood around;
  private final @Nullable CatalogPage[] atHand = new CatalogPage[PAGES_AT_HAND];

  /** Only rows within the reach count, the rim included. */
  public CatalogSearch(CatalogShelf shelf, String hash, double reachArcsec) {
    this.shelf = shelf;
    this.hash = hash;
    index = shelf.index(hash);
    reachSquared = Vector.chordSquaredOf(reachArcsec);
    sought = new Sought.Nearest(reachArcsec == OWN_RADII);
    around = new Sought.Neighbourhood(reachArcsec == OWN_RADII);
  }

  /** The place of the nearest row, which is under 2^53, or {@link #NOWHERE}. */
  public long nearest(Vector direction) {
    if (!around.holds(direction)) {
      around.begin(direction, reachSquared);
      search(around);
    }
    sought.begin(direction, reachSquared);
    if (around.hasAll()) {
      around.offerTo(sought);
    } else {
      search(sought);
    }
    return sought.place;
  }

  private void search(Sought wanted) {
    index.tiles().search(wanted, number -> page(number).search(wanted));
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
