package skytile.publish.offsets;

import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.world.Disk;
import skytile.world.Unavailable;

/**
 * One topic's stored pages of counts. All of it can be counted again from the survey, so a page
 * that is missing or damaged costs only time. Any thread may read.
 */
public final class CountFiles {
  /** Makes a page of 64 KiB, which holds about a night of 8 parts. */
  public static final int PAGE_CELLS = 8192;

  private static final int PAGES_A_COPY = 32;

  private final PageFolder folder;
  private final int pageCells;
  private volatile SoftReference<CountPage> lastRead = new SoftReference<>(null);
  private volatile boolean hasLostPage;

  public CountFiles(Disk disk, int pageCells) {
    this(PageFolder.direct(disk), pageCells);
  }

  public CountFiles(PageFolder folder, int pageCells) {
    this.folder = folder;
    this.pageCells = pageCells;
  }

  boolean hasLostPage() {
    return hasLostPage;
  }

  /** The first stored pages of a range, as they are, for another node or a backup to check. */
  public List<byte[]> copies(int firstPage, int endPage) {
    return IntStream.range(firstPage, endPage)
        .limit(PAGES_A_COPY)
        .mapToObj(folder::read)
        .takeWhile(Optional::isPresent)
        .map(Optional::get)
        .toList();
  }

  boolean isFull(CountPage page) {
    return page.size() >= pageCells;
  }

  /** How many pages there are before the first that is missing. */
  int count() {
    return folder.count();
  }

  Optional<CountPage> readIfWhole(int number) {
    return folder.read(number).flatMap(CountPage::decode);
  }

  /**
   * The last one that was read, unless the heap needed its room. Readers of the past mostly want it
   * again.
   */
  Optional<CountPage> recent() {
    return Optional.ofNullable(lastRead.get());
  }

  /**
   * One that is full. A fetch may read a thousand, and nothing else would take its virtual thread
   * off the carriers that all public requests share.
   */
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread that yields does give way.
  CountPage read(int number) {
    Thread.yield();
    Optional<CountPage> page = readIfWhole(number);
    if (page.isEmpty()) {
      folder.deleteFrom(number);
      hasLostPage = true;
      throw new Unavailable("page %s of a topic's counts must be counted again".formatted(number));
    }
    lastRead = new SoftReference<>(page.get());
    return page.get();
  }

  void write(int number, CountPage page) {
    folder.write(number, page.encode());
  }

  /** The last page, which is also in memory. */
  void offer(int number, CountPage page) {
    folder.offer(number, page.encode());
  }

  void deleteFrom(int number) {
    folder.deleteFrom(number);
  }
}
