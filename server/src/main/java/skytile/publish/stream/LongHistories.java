package skytile.publish.stream;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import skytile.alert.LongHistory;
import skytile.cluster.SharedCache;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.owner.TileOwners;
import skytile.publish.stream.LongAlert.PageFormat;
import skytile.world.Invariants;

/**
 * Reads and renders the pages of long histories, a few at a time, so that they hold up no other
 * work. Twins and subscribers who come to a page at about the same time share it. Any thread may
 * use it.
 */
public final class LongHistories {
  /**
   * Some detections, as they are sent.
   *
   * @param isFull if not, it is the last
   */
  public record Page(byte[] bytes, int detections, long lastId, boolean isFull) {
    public static Page of(DetectionLayout layout, byte[] records) {
      int detections = 0;
      var record = layout.reader(records);
      while (record.next()) {
        detections++;
      }
      return new Page(
          records, detections, record.id(), detections == LongHistory.pageDetections(layout));
    }
  }

  private record Key(
      DetectionLayout layout, PageFormat format, long objectId, long through, long afterId) {}

  private final TileOwners owners;
  private final boolean isLive;
  private final Executor executor;
  private final Limiter turns;
  private final SharedCache<Key, Page> pages =
      new SharedCache<>(MemoryShare.LONG_HISTORY_CACHE::bytes, page -> 256L + page.bytes.length);

  LongHistories(TileOwners owners, boolean isLive, Executor executor, int atOnce) {
    this.owners = owners;
    this.isLive = isLive;
    this.executor = executor;
    turns = new Limiter("pages of long histories", atOnce);
  }

  /** An object's next Avro records up to an exposure. Only the last page is not full. */
  public CompletableFuture<Page> records(
      DetectionLayout layout, long objectId, long through, long afterId) {
    return page(new Key(layout, PageFormat.AVRO, objectId, through, afterId), 0);
  }

  /** An alert's Avro bytes. */
  public Parts parts(LongAlert alert) {
    return new Parts(alert, alert.asAvro());
  }

  /** An alert as a block of a stream. */
  public Parts parts(LongAlert alert, List<LongAlert.Section> sections) {
    return new Parts(alert, sections);
  }

  private CompletableFuture<Page> page(Key key, int firstRow) {
    return pages.get(
        key,
        () ->
            turns.run(
                1,
                0,
                executor,
                () ->
                    owners
                        .detections(key.objectId, key.afterId, key.through, key.layout, isLive)
                        .thenApplyAsync(records -> render(key, records, firstRow), executor)));
  }

  private static Page render(Key key, byte[] records, int firstRow) {
    Page read = Page.of(key.layout, records);
    return new Page(
        key.format.render(records, firstRow), read.detections, read.lastId, read.isFull);
  }

  /** What is sent for one alert, in order. The next part is asked for once the last has come. */
  public final class Parts {
    private final LongAlert alert;
    private final List<LongAlert.Section> sections;
    private int section;
    private int row;
    private long afterId;

    private Supplier<CompletableFuture<byte[]>> last = CompletableFuture::new;

    private Parts(LongAlert alert, List<LongAlert.Section> sections) {
      this.alert = alert;
      this.sections = sections;
    }

    /** Bytes that nobody may change; none after the last. */
    public CompletableFuture<Optional<byte[]>> next() {
      if (section == sections.size()) {
        return CompletableFuture.completedFuture(Optional.empty());
      }
      return switch (sections.get(section)) {
        case LongAlert.Bytes(byte[] bytes) -> {
          section++;
          last = () -> CompletableFuture.completedFuture(bytes);
          yield CompletableFuture.completedFuture(Optional.of(bytes));
        }
        case LongAlert.Pages(DetectionLayout layout, PageFormat format) -> {
          long through = Ids.exposureOf(alert.alertId()) - 1;
          Key key = new Key(layout, format, alert.objectId(), through, afterId);
          int firstRow = row;
          last = () -> page(key, firstRow).thenApply(Page::bytes);
          yield page(key, firstRow).thenApply(this::pass);
        }
      };
    }

    /** The last part once more. */
    public CompletableFuture<Optional<byte[]>> again() {
      return last.get().thenApply(Optional::of);
    }

    private Optional<byte[]> pass(Page page) {
      int left = alert.history().detections() - row;
      Invariants.check(
          page.detections == left || (page.isFull && page.detections < left),
          "a history's pages have the detections that its alert counts");
      boolean isLast = page.detections == left;
      section += isLast ? 1 : 0;
      row = isLast ? 0 : row + page.detections;
      afterId = isLast ? 0 : page.lastId;
      return Optional.of(page.bytes);
    }
  }
}
