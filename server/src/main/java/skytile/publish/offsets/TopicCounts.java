package skytile.publish.offsets;

import static skytile.publish.offsets.CountPage.EXPOSURE;
import static skytile.publish.offsets.CountPage.FIRST_PART;
import static skytile.publish.offsets.CountPage.MILLIS;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skytile.world.Bisection;
import skytile.world.Invariants;

/**
 * How many alerts each part of a topic has in each exposure, as of one moment. Only the last page
 * is in memory, so a question about the past may block on the disk. An alert's <em>rank</em> is the
 * number of its part's alerts before it.
 *
 * @param fullPages how many lie before the tail
 */
record TopicCounts(CountFiles files, int fullPages, CountPage tail) {
  /** One part's alerts in one exposure, which have the ranks from the first up to the end. */
  record Ranks(long exposureId, long millis, long first, long end) {}

  /** Keeps as much of what is stored as belongs to the present history, and deletes the rest. */
  static TopicCounts open(CountFiles files, int parts, long fromExposure, Ancestry ancestry) {
    for (int number = files.count() - 1; number >= 0; number--) {
      Optional<CountPage> kept = files.readIfWhole(number).flatMap(it -> keptOf(it, ancestry));
      if (kept.isPresent()) {
        files.deleteFrom(number + 1);
        return new TopicCounts(files, number, kept.get().countedThrough(fromExposure - 1));
      }
    }
    files.deleteFrom(0);
    return new TopicCounts(files, 0, CountPage.first(ancestry.current(), fromExposure - 1, parts));
  }

  private static Optional<CountPage> keptOf(CountPage page, Ancestry ancestry) {
    OptionalLong shared = ancestry.sharedThrough(page.timeline());
    return shared.isPresent() && page.cell(0, EXPOSURE) <= shared.getAsLong()
        ? Optional.of(page.keptBy(ancestry.current(), shared.getAsLong()))
        : Optional.empty();
  }

  /** With the next exposures that have alerts. It stores each page that they fill. */
  TopicCounts plus(List<ExposureCount> counts, long through) {
    int pages = fullPages;
    CountPage page = tail;
    for (ExposureCount count : counts) {
      Invariants.check(count.exposureId() > page.through(), "an exposure was counted twice");
      if (files.isFull(page)) {
        files.write(pages++, page);
        page = page.next();
      }
      page = page.plus(count);
    }
    return new TopicCounts(files, pages, page.countedThrough(through));
  }

  /** Pages end at the same rows on every node, so a copy replaces the tail or follows it. */
  TopicCounts withCopies(List<byte[]> copies, Ancestry ancestry) {
    int pages = fullPages;
    CountPage page = tail;
    for (byte[] bytes : copies) {
      Optional<CountPage> copy = CountPage.decode(bytes).flatMap(it -> keptOf(it, ancestry));
      if (copy.isEmpty()) {
        break;
      }
      if (files.isFull(page) && copy.get().beginsLike(page.next())) {
        files.write(pages++, page);
        page = page.next();
      }
      if (copy.get().beginsLike(page) && copy.get().through() > page.through()) {
        page = copy.get();
      }
    }
    return new TopicCounts(files, pages, page);
  }

  void save() {
    files.offer(fullPages, tail);
  }

  long through() {
    return tail.through();
  }

  boolean isEmpty() {
    return tail.last(EXPOSURE) == 0;
  }

  long total(int part) {
    return tail.last(FIRST_PART + part);
  }

  /** For each part, its alerts up to and including an exposure that has been counted. */
  long[] totalsThrough(long exposureId) {
    CountPage page = pageAbove(EXPOSURE, exposureId);
    return page.totals(page.firstAbove(EXPOSURE, exposureId) - 1);
  }

  /** How many of a part's alerts are from before a time. */
  long totalBefore(int part, long millis) {
    CountPage page = pageAbove(MILLIS, millis - 1);
    return page.cell(page.firstAbove(MILLIS, millis - 1) - 1, FIRST_PART + part);
  }

  /** Those of the exposure that has this rank, which is below the part's total. */
  Ranks around(int part, long rank) {
    int column = FIRST_PART + part;
    CountPage page = pageAbove(column, rank);
    int row = page.firstAbove(column, rank);
    return new Ranks(
        page.cell(row, EXPOSURE),
        page.cell(row, MILLIS),
        page.cell(row - 1, column),
        page.cell(row, column));
  }

  /** The page with the first row that has more than the value in a column, or else the tail. */
  private CountPage pageAbove(int column, long value) {
    if (tail.cell(0, column) <= value) {
      return tail;
    }
    return files
        .recent()
        .filter(page -> page.cell(0, column) <= value && value < page.last(column))
        .orElseGet(
            () -> {
              int number = Bisection.first(fullPages, it -> files.read(it).last(column) > value);
              return number == fullPages ? tail : files.read(number);
            });
  }
}
