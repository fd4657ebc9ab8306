package skytile.save.register;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.coverage.Coverages;
import skytile.exposure.Coverage;
import skytile.world.Unavailable;

/** Reads coverage from a register. Opening a page costs ten reads, so the last one stays open. */
final class CoverageCursor implements Coverages {
  private record Open(PageRange page, PageFile file) {}

  private final Supplier<RegisterState> state;
  private final RegisterPages pages;
  private @Nullable Open open;

  CoverageCursor(Supplier<RegisterState> state, RegisterPages pages) {
    this.state = state;
    this.pages = pages;
  }

  /** Fails as {@link Unavailable} if the register cannot give it. */
  @Override
  public Coverage of(long id) {
    Coverage coverage = find(id);
    if (coverage.isEmpty()) {
      throw new Unavailable("this node's register lacks the coverage of exposure " + id);
    }
    return coverage;
  }

  /** None, if the register has no such exposure. */
  Coverage find(long id) {
    RegisterState now = state.get();
    if (id > now.sealed().exposureId()) {
      return now.tailCoverage(id);
    }
    PageRange page = now.pagesAfter(id - 1).getFirst();
    if (open == null || open.page().lastId() != page.lastId()) {
      close();
      open = new Open(page, pages.reporting(page, () -> pages.open(page)));
    }
    Open from = open;
    return pages.reporting(from.page(), () -> from.file().coverage(id));
  }

  @Override
  public void close() {
    Open last = open;
    open = null;
    if (last != null) {
      last.file().close();
    }
  }
}
