package skytile.publish.chunk;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.LongHistory;
import skytile.alert.Section;
import skytile.alert.Section.PageFormat;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.SharedCache;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.exposure.Withdrawals;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.owner.TileOwners;
import skytile.world.Disposable;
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
   * @param detections how many of the history were read for it
   * @param rendered how many of those it has
   * @param isFull if not, it is the last
   */
  public record Page(byte[] bytes, int detections, int rendered, long lastId, boolean isFull) {
    public static Page of(DetectionLayout layout, byte[] records) {
      int detections = 0;
      var record = layout.reader(records);
      while (record.next()) {
        detections++;
      }
      return new Page(
          records,
          detections,
          detections,
          record.id(),
          detections == LongHistory.pageDetections(layout));
    }
  }

  private record Key(Section.Pages section, long objectId, long through, long afterId) {}

  /** As patient as a reading of the pages themselves. */
  private static final ReplicaCalls.Patience PATIENCE =
      new ReplicaCalls.Patience(Duration.ofSeconds(2), Duration.ofSeconds(45));

  private final TileOwners owners;
  private final KnownWithdrawals withdrawals;
  private final boolean isLive;
  private final Executor executor;
  private final Limiter turns;

  /** It keeps nothing, and only lets a crowd share one call. */
  private final SharedCache<Long, Withdrawals> askedWithdrawals =
      new SharedCache<>(() -> 0, _ -> 1);

  private final SharedCache<Key, Page> pages =
      new SharedCache<>(MemoryShare.LONG_HISTORY_CACHE::bytes, page -> 256L + page.bytes.length);

  public LongHistories(
      TileOwners owners,
      KnownWithdrawals withdrawals,
      boolean isLive,
      Executor executor,
      int atOnce) {
    this.withdrawals = withdrawals;
    this.owners = owners;
    this.isLive = isLive;
    this.executor = executor;
    turns = new Limiter("pages of long histories", atOnce);
  }

  /** An object's next Avro records up to an exposure. Only the last page is not full. */
  public CompletableFuture<Page> records(
      DetectionLayout layout, long objectId, long through, long afterId) {
    return page(
        new Key(Section.Pages.ofHistory(layout, PageFormat.AVRO), objectId, through, afterId),
        0,
        Withdrawals.NONE);
  }

  /** An alert's Avro bytes. */
  public Parts parts(LongAlert alert) {
    return new Parts(alert, alert::asAvro);
  }

  /** An alert as a block of a stream. The supplier gives equal sections each time. */
  public Parts parts(LongAlert alert, Supplier<List<Section>> sections) {
    return new Parts(alert, sections);
  }

  private CompletableFuture<Page> page(Key key, int firstRow, Withdrawals known) {
    return pages.get(
        key,
        () ->
            turns.run(
                1,
                0,
                executor,
                () ->
                    owners
                        .detections(
                            key.objectId, key.afterId, key.through, key.section.layout(), isLive)
                        .thenApplyAsync(
                            records -> render(key, records, firstRow, known), executor)));
  }

  private static Page render(Key key, byte[] records, int firstRow, Withdrawals known) {
    DetectionLayout layout = key.section.layout();
    Page read = Page.of(layout, records);
    Page wanted =
        key.section.onlyWithdrawn()
            ? Page.of(layout, select(layout, records, known.asOf(key.through + 1)))
            : read;
    byte[] bytes = key.section.format().render(wanted.bytes, firstRow);
    return new Page(bytes, read.detections, wanted.detections, read.lastId, read.isFull);
  }

  private CompletableFuture<Withdrawals> withdrawalsOf(long exposureId) {
    return askedWithdrawals.get(
        exposureId, () -> turns.run(1, 0, executor, () -> withdrawals.asOf(exposureId, PATIENCE)));
  }

  private static byte[] select(DetectionLayout layout, byte[] records, LongPredicate ids) {
    ByteArrayOutputStream some = new ByteArrayOutputStream();
    int start = 0;
    for (var record = layout.reader(records); record.next(); start = record.end()) {
      if (ids.test(record.id())) {
        some.write(records, start, record.end() - start);
      }
    }
    return some.toByteArray();
  }

  /** What is sent for one alert, in order. The next part is asked for once the last has come. */
  public final class Parts {
    private final LongAlert alert;

    /** With many columns they take tens of KiB, for each of thousands of readers. */
    private final Supplier<List<Section>> sections;

    private @Nullable CompletableFuture<Withdrawals> known;
    private int section;
    private int row;
    private int rendered;
    private long afterId;
    private Supplier<CompletableFuture<byte[]>> last = CompletableFuture::new;

    private Parts(LongAlert alert, Supplier<List<Section>> sections) {
      this.alert = alert;
      this.sections = new Disposable<>(sections);
    }

    /** Bytes that nobody may change; none after the last. */
    public CompletableFuture<Optional<byte[]>> next() {
      return CompletableFuture.supplyAsync(sections, executor).thenCompose(this::next);
    }

    private CompletableFuture<Optional<byte[]>> next(List<Section> all) {
      if (section == all.size()) {
        return CompletableFuture.completedFuture(Optional.empty());
      }
      return switch (all.get(section)) {
        case Section.Ready ready -> {
          section++;
          last = () -> CompletableFuture.supplyAsync(ready::bytes, executor);
          yield CompletableFuture.completedFuture(Optional.of(ready.bytes()));
        }
        case Section.Pages some -> {
          Key key = new Key(some, alert.objectId(), Ids.exposureOf(alert.alertId()) - 1, afterId);
          int firstRow = rendered;
          Supplier<CompletableFuture<Page>> page =
              () -> withdrawals().thenCompose(it -> page(key, firstRow, it));
          last = () -> page.get().thenApply(Page::bytes);
          yield page.get().thenApply(it -> pass(some, it));
        }
      };
    }

    /** The last part once more. */
    public CompletableFuture<Optional<byte[]>> again() {
      return last.get().thenApply(Optional::of);
    }

    private CompletableFuture<Withdrawals> withdrawals() {
      if (known == null) {
        known =
            alert.history().withdrawn() == 0
                ? CompletableFuture.completedFuture(Withdrawals.NONE)
                : withdrawalsOf(Ids.exposureOf(alert.alertId()));
      }
      return known;
    }

    private Optional<byte[]> pass(Section.Pages of, Page page) {
      int left = alert.history().detections() - row;
      Invariants.check(
          page.detections == left || (page.isFull && page.detections < left),
          "a history's pages have the detections that its alert counts");
      boolean isLast = page.detections == left;
      Invariants.check(
          !isLast || !of.onlyWithdrawn() || rendered + page.rendered == alert.history().withdrawn(),
          "a history has the withdrawn detections that its head counts");
      section += isLast ? 1 : 0;
      row = isLast ? 0 : row + page.detections;
      rendered = isLast ? 0 : rendered + page.rendered;
      afterId = isLast ? 0 : page.lastId;
      return Optional.of(page.bytes);
    }
  }
}
