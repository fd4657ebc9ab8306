package skytile.store.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Slice;
import skytile.save.access.DecidedExposures;
import skytile.save.access.SliceService.Follow;
import skytile.save.access.SliceService.Followed;
import skytile.save.access.Slicer;
import skytile.save.ledger.Lineage;
import skytile.world.ManualClock;
import skytile.world.Unavailable;

class SliceWindowTest {
  private record Call(Follow request, CompletableFuture<Followed> answer) {}

  private static final int LARGE_BULK = 16_384;
  private static final int LAST = 60;
  private static final List<Integer> SHARDS = List.of(0);

  private final List<Call> open = new ArrayList<>();

  @Test
  void largeExposuresAreFetchedAheadUpToTheBound() {
    var _ = window(_ -> SliceWindow.MAX_BULK / 4).take(0, SHARDS);

    assertThat(open).extracting(call -> call.request().after()).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @Test
  void smallOnesShareARequest() {
    var _ = window(_ -> LARGE_BULK - 1).take(0, SHARDS);

    assertThat(open).extracting(call -> call.request().justOne()).containsExactly(false);
  }

  @Test
  void everySliceComesOnceAndInOrderThoughAnswersOvertakeAndFail() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      SliceWindow window = window(_ -> random.nextInt(8 * LARGE_BULK));
      List<Long> got = new ArrayList<>();
      for (long after = 0; after < LAST; ) {
        CompletableFuture<Followed> next = window.take(after, SHARDS);
        while (!next.isDone()) {
          answer(open.remove(random.nextInt(open.size())), random);
        }
        if (!next.isCompletedExceptionally() && next.join() instanceof Followed.Slices slices) {
          slices.byShard().getFirst().forEach(slice -> got.add(slice.visit().exposureId()));
          after = slices.through().exposureId();
        }
      }
      assertThat(got)
          .as("seed %s", seed)
          .isEqualTo(LongStream.rangeClosed(1, LAST).boxed().toList());
      open.clear();
    }
  }

  private static void answer(Call call, SplittableRandom random) {
    if (random.nextInt(10) == 0) {
      call.answer().completeExceptionally(new Unavailable("behind"));
      return;
    }
    long after = call.request().after();
    int count = call.request().justOne() ? 1 : random.nextInt(1, 4);
    long through = Math.min(LAST, after + count);
    List<Slice> slices =
        LongStream.rangeClosed(after + 1, through).mapToObj(SliceWindowTest::slice).toList();
    call.answer().complete(new Followed.Slices(Lineage.unstamped(through), List.of(slices)));
  }

  private static Slice slice(long id) {
    return Slicer.cut(
            new Charter(10, 2, 1, 1),
            Exposure.blank(id, 61_000, Band.R, 1),
            Decision.ofRecipe1(new long[1]))
        .getFirst()
        .orElseThrow();
  }

  private SliceWindow window(LongToIntFunction rows) {
    List<DecidedExposure> all =
        LongStream.rangeClosed(1, LAST)
            .mapToObj(
                id ->
                    new ExposureRecord(
                        id,
                        61_000,
                        Band.R,
                        rows.applyAsInt(id),
                        new ContentHash(0, id),
                        new Footprint(0, 0, 0),
                        2))
            .map(record -> new DecidedExposure(record, HistoryDigest.origin(2)))
            .toList();
    ManualClock clock = new ManualClock();
    DecidedExposures decided =
        new DecidedExposures(
            clock, after -> after == 0 ? completedFuture(all) : new CompletableFuture<>());
    decided.begin(Lineage.NONE);
    clock.advance(Duration.ZERO);
    return new SliceWindow(
        decided,
        new SliceWindow.Source() {
          @Override
          public CompletableFuture<Followed> fetch(Follow request) {
            open.add(new Call(request, new CompletableFuture<>()));
            return open.getLast().answer();
          }

          @Override
          public boolean isLarge(ExposureRecord exposure) {
            return exposure.bulk() >= LARGE_BULK;
          }

          @Override
          public CompletableFuture<Followed> fetchLarge(Follow request, DecidedExposure exposure) {
            return fetch(request);
          }

          @Override
          public long mostBulkAhead(ExposureRecord next) {
            return SliceWindow.MAX_BULK;
          }
        });
  }
}
