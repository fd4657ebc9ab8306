package skytile.publish.offsets;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import skytile.world.Disk;
import skytile.world.Unavailable;

/**
 * One topic's folder, with a file for each page of its counts. All of it can be counted again from
 * the survey, so a page that is missing or damaged costs only time. Any thread may read.
 */
public final class CountFiles {
  /** Makes a page of 64 KiB, which holds about a night of 8 parts. */
  public static final int PAGE_CELLS = 8192;

  private static final int PAGES_A_COPY = 32;

  private final Disk disk;
  private final int pageCells;
  private volatile Optional<CountPage> lastRead = Optional.empty();
  private volatile boolean hasLostPage;

  public CountFiles(Disk disk, int pageCells) {
    this.disk = disk;
    this.pageCells = pageCells;
  }

  boolean hasLostPage() {
    return hasLostPage;
  }

  /** The first stored pages of a range, as they are, for another node or a backup to check. */
  public List<byte[]> copies(int firstPage, int endPage) {
    return IntStream.range(firstPage, endPage)
        .limit(PAGES_A_COPY)
        .mapToObj(number -> disk.read(name(number)))
        .takeWhile(Optional::isPresent)
        .map(Optional::get)
        .toList();
  }

  boolean isFull(CountPage page) {
    return page.size() >= pageCells;
  }

  /** How many pages there are before the first that is missing. */
  int count() {
    Set<String> names = Set.copyOf(disk.list());
    int pages = 0;
    while (names.contains(name(pages))) {
      pages++;
    }
    return pages;
  }

  Optional<CountPage> readIfWhole(int number) {
    return disk.read(name(number)).flatMap(CountPage::decode);
  }

  /** The last one that was read, if any. Readers of the past mostly want it again. */
  Optional<CountPage> recent() {
    return lastRead;
  }

  /** One that is full. */
  CountPage read(int number) {
    Optional<CountPage> page = readIfWhole(number);
    if (page.isEmpty()) {
      disk.delete(name(number));
      hasLostPage = true;
      throw new Unavailable("page %s of a topic's counts must be counted again".formatted(number));
    }
    lastRead = page;
    return page.get();
  }

  void write(int number, CountPage page) {
    disk.write(name(number), page.encode());
  }

  /** Durably, so that no page of a lost history can come to follow one that is written later. */
  void deleteFrom(int number) {
    String first = name(number);
    List<String> doomed = disk.list().stream().filter(it -> it.compareTo(first) >= 0).toList();
    doomed.forEach(disk::delete);
    disk.syncFolder();
  }

  private static String name(int number) {
    return "counts-" + Long.toString(10_000_000_000L + number).substring(1);
  }
}
