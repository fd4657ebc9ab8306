package skytile.save.register;

import java.util.List;
import java.util.stream.Stream;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;
import skytile.world.Bisection;

/** A copy of the register at one moment: the ranges of its pages, and the rows that follow them. */
record RegisterState(List<PageRange> pages, List<RegisterRow> tail) {
  static final RegisterState EMPTY = new RegisterState(List.of(), List.of());

  /** Where the pages end. */
  Lineage sealed() {
    return pages.isEmpty() ? Lineage.NONE : pages.getLast().last();
  }

  Lineage end() {
    return tail.isEmpty() ? sealed() : Lineage.of(tail.getLast().head());
  }

  long publishedThrough() {
    return tail.stream()
        .takeWhile(RegisterRow::isPublished)
        .mapToLong(RegisterRow::id)
        .reduce(sealed().exposureId(), Math::max);
  }

  /** Those that hold an exposure past this one. */
  List<PageRange> pagesAfter(long id) {
    return pages.subList(
        Bisection.first(pages.size(), at -> pages.get(at).lastId() > id), pages.size());
  }

  List<RegisterRow> tailAfter(long id) {
    return List.copyOf(
        tail.subList(Bisection.first(tail.size(), at -> tail.get(at).id() > id), tail.size()));
  }

  /** None, if the tail has no such exposure. */
  Coverage tailCoverage(long id) {
    int at = Bisection.first(tail.size(), row -> tail.get(row).id() >= id);
    return at < tail.size() && tail.get(at).id() == id ? tail.get(at).coverage() : Coverage.NONE;
  }

  List<DecidedExposure> tailHeads() {
    return tail.stream().map(RegisterRow::head).toList();
  }

  /** With the first rows of the tail in this page. */
  RegisterState sealing(PageRange page) {
    return new RegisterState(
        Stream.concat(pages.stream(), Stream.of(page)).toList(), tailAfter(page.lastId()));
  }

  RegisterState replacing(PageRange old, List<PageRange> next) {
    return new RegisterState(
        pages.stream().flatMap(page -> page.equals(old) ? next.stream() : Stream.of(page)).toList(),
        tail);
  }
}
