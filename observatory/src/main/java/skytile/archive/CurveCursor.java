package skytile.archive;

import java.util.function.Function;
import java.util.function.LongPredicate;
import skytile.exposure.LightCurves;
import skytile.store.CurvePosition;
import skytile.store.replica.ShardPages;

/** A place in one shard's light curves, with one page in memory. */
final class CurveCursor {
  private final Function<CurvePosition, ShardPages.CurvePage> pages;
  private ShardPages.CurvePage page;
  private int object;

  CurveCursor(Function<CurvePosition, ShardPages.CurvePage> pages) {
    this.pages = pages;
    page = pages.apply(CurvePosition.at(0));
  }

  /** Whether any curve is left. It reads on if the page is used up. */
  boolean hasNext() {
    while (object == page.curves().objectIds().length) {
      if (page.next().equals(CurvePosition.END)) {
        return false;
      }
      page = pages.apply(page.next());
      object = 0;
    }
    return true;
  }

  long objectId() {
    return page.curves().objectIds()[object];
  }

  /** The next curve, and those after it on the page for as long as their ids pass. */
  LightCurves takeWhile(LongPredicate passes) {
    LightCurves curves = page.curves();
    int first = object;
    do {
      object++;
    } while (object < curves.objectIds().length && passes.test(objectId()));
    return curves.objects(first, object);
  }
}
