package skytile.publish.stream;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skytile.alert.Recipe;
import skytile.cluster.Requester;
import skytile.exposure.DecidedExposure;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Outline;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Sheets;
import skytile.publish.sheet.Span;
import skytile.publish.sheet.Strides;
import skytile.world.Futures;

/**
 * Streams that are at one position, and go through the exposures together. It gets each sheet once,
 * and {@linkplain Deal deals} it to their queues. It goes on while any member is hungry, and waits
 * for none. A convoy that catches up with another of its company joins it, so the streams that keep
 * up end in one, however they began.
 *
 * <p>Its steps run one at a time: each arranges for the next, or lets the convoy rest.
 */
final class Convoy implements Requester {
  /** Filters that together take under one alert in so many cost the whole streams little. */
  private static final int LITTLE = 8;

  /** A convoy may rest for days, and keeps only this many exposures' records meanwhile. */
  private static final int KEPT_EXPOSURES = 32;

  /** One stay of a stream in convoys. Both fields change under the lock of {@link Convoys}. */
  static final class Seat {
    /** Null once it has left, so that no waiting convoy keeps a closed stream's watchlist. */
    volatile @Nullable PickQueue queue;

    @Nullable Convoy convoy;

    Seat(PickQueue queue) {
      this.queue = queue;
    }
  }

  // These five belong to Convoys.
  final List<Seat> newcomers = new ArrayList<>();
  final AtomicInteger aboard = new AtomicInteger();
  Convoys.@Nullable Stop stop;
  boolean isResting = true;
  boolean isNudged;

  private final Streams streams;
  private final Convoys convoys;
  private final Sheets sheets;
  private final List<Seat> seats = new ArrayList<>();
  private final Strides strides;
  private Executor executor;
  private StreamPoint position;

  /** Decided exposures, from the span that holds the position on. */
  private List<DecidedExposure> ahead = List.of();

  /** By its last sheet. */
  private boolean takesLittle;

  private @Nullable Span span;
  private @Nullable Outline outline;

  Convoy(Streams streams, Convoys convoys, Convoys.Stop stop, OpenStream founder) {
    this.streams = streams;
    this.convoys = convoys;
    this.stop = stop;
    sheets = convoys.sheets();
    strides = new Strides(sheets.mostScreened());
    position = stop.position();
    executor = founder.senders();
  }

  @Override
  public boolean hasLeft() {
    return aboard.get() == 0;
  }

  void resume() {
    run(this::step);
  }

  private void step() {
    seatNewcomers();
    boolean knowsParts = streams.scopes().knowsParts();
    Party party = Party.of(seats, streams.scopes());
    if (party == null) {
      rest();
      return;
    }
    executor = party.senders(streams);
    if (!party.isHungry()) {
      rest();
    } else if (span == null && ahead.isEmpty()) {
      await(streams.ledger().awaitDecided(position.exposureId()), decided -> ahead = decided);
    } else if (span == null && streams.recipes().find(ahead.getLast().exposure()).isEmpty()) {
      await(streams.recipes().learn(ahead.getLast().exposure()), _ -> {});
    } else if (party.part().count() > 1 && !knowsParts) {
      await(streams.scopes().learnParts(), _ -> {});
    } else if (span == null || outline == null) {
      span = firstSpan(ahead, party);
      await(outline(span, party), this::enter);
    } else {
      advance(party, span, outline);
    }
  }

  private void enter(Optional<Outline> known) {
    outline = known.orElse(null);
    if (span != null && outline != null) {
      strides.note(span, outline);
    }
  }

  /** Empty if the span was too long. A shorter one is then chosen in its place. */
  private CompletableFuture<Optional<Outline>> outline(Span of, Party party) {
    return sheets
        .outline(of, party.asker(this))
        .thenApply(Optional::of)
        .exceptionallyCompose(
            why -> {
              if (!(Futures.cause(why) instanceof Strides.TooLong)) {
                return CompletableFuture.failedFuture(why);
              }
              strides.noteTooLong(of);
              return CompletableFuture.completedFuture(Optional.empty());
            });
  }

  private Span firstSpan(List<DecidedExposure> exposures, Party party) {
    Recipe recipe = streams.recipes().find(exposures.getFirst().exposure()).orElseThrow();

    Span plain =
        Span.first(exposures, recipe, party.range(), party::reaches, streams.scopes().of(party));
    return strides.widen(
        plain, exposures, party.screen(), party.range(), party::reaches, streams.lastScreenable());
  }

  private void seatNewcomers() {
    // They may want what the others did not.
    if (seats.addAll(convoys.newcomers(this))) {
      strides.forgetPlans();
      if (span != null
          && (span.isBlank() || !span.scope().patch().isEmpty() || span.screening().isPresent())) {
        span = null;
        outline = null;
      }
    }
    seats.removeIf(seat -> seat.queue == null);
  }

  private void rest() {
    if (ahead.size() > KEPT_EXPOSURES) {
      ahead = List.copyOf(ahead.subList(0, KEPT_EXPOSURES));
      strides.forgetPlans();
    }
    if (!convoys.rest(this)) {
      resume();
    }
  }

  private void advance(Party party, Span at, Outline known) {
    int index = known.sheetAt(position);
    Sheet sheet = null;
    if (index < known.sheets() && party.reaches(known.field(index))) {
      boolean needsHeads = needsHeads(party, known, index);
      sheet = sheets.find(known.key(index), needsHeads).orElse(null);
      CompletableFuture<?> loaded =
          sheet == null ? sheets.load(at, known, index, needsHeads, party.asker(this)) : null;
      loadAhead(party, at, known, index + 1);
      if (loaded != null) {
        await(loaded, _ -> {});
        return;
      }
      if (sheet != null && keepsPace(party, at, sheet)) {
        CompletableFuture<?> clear =
            streams.pacing().clear(known.endOf(index), standing(party, at, known.key(index)));
        if (!clear.isDone()) {
          await(clear, _ -> {});
          return;
        }
      }
    }
    if (!convoys.depart(this)) {
      resume();
      return;
    }
    if (sheet != null && sheet.hasHeads() && party.isLive()) {
      streams.front().reach(known.span().first(), known.span().last());
    }
    boolean isLate = streams.isLateAt(at.last().id());
    Deal deal = new Deal(convoys, party, at, known, index, sheet, position, isLate);
    position = deal.to(seats);
    takesLittle = sheet == null ? takesLittle : deal.pickedRows() * LITTLE < sheet.keys().size();
    if (position.exposureId() > at.last().id()) {
      ahead = after(at, ahead);
      span = null;
      outline = null;
      if (!convoys.arrive(this, seats, new Convoys.Stop(party.company(), position))) {
        return;
      }
    }
    resume();
  }

  /** Whether the whole streams are late, and could not use what it would have built alone. */
  private boolean keepsPace(Party party, Span at, Sheet sheet) {
    return party.isFiltered()
        && party.isLive()
        && !takesLittle
        && at.exposures().size() == 1
        && streams.wholeFront().exposureId().filter(streams::isLateAt).isPresent()
        && sheet.keys().allCurveBytes() < (long) ChunkBytes.LONG_BYTES * sheet.keys().size();
  }

  private Pacing.Standing standing(Party party, Span at, Sheet.Key sheet) {
    Duration lag = streams.ageOf(at.last().id());
    return new Pacing.Standing(
        lag,
        party.slackNanos(lag, streams.loop().nanoTime()),
        streams.wholeFront().exposureId().map(streams::ageOf).orElse(lag),
        () -> sheets.awaitsHeadsAfter(sheet));
  }

  /** Asks for the next sheets of this span, and of those that follow it. */
  private void loadAhead(Party party, Span at, Outline known, int from) {
    load(party, at, known, from, Sheets.AHEAD);
    int left = Sheets.AHEAD - (known.sheets() - from);
    List<DecidedExposure> rest = after(at, ahead);
    for (Span last = at; left > 0 && !rest.isEmpty() && !party.range().mayEndAt(last.last()); ) {
      last = firstSpan(rest, party);
      Span next = last;
      int count = left;
      var _ =
          outline(next, party)
              .thenAccept(found -> found.ifPresent(it -> load(party, next, it, 0, count)));
      left -=
          strides.isRisky(last) ? left : 1 + (int) (last.rows() / sheets.sheetRows(last.recipe()));
      rest = after(last, rest);
    }
  }

  private void load(Party party, Span of, Outline known, int from, int count) {
    for (int index = from; index < Math.min(known.sheets(), from + count); index++) {
      if (party.reaches(known.field(index))) {
        var _ = sheets.load(of, known, index, needsHeads(party, known, index), party.asker(this));
      }
    }
  }

  /** Without a filter, dropped heads of short histories are cheapest made along with those. */
  private boolean needsHeads(Party party, Outline known, int index) {
    return party.isFiltered()
        || known.isDeep()
        || (party.isLive() && known.paysForHeads() && !sheets.wasLoadedLive(known.key(index)));
  }

  private static List<DecidedExposure> after(Span passed, List<DecidedExposure> exposures) {
    int count = Math.min(passed.exposures().size(), exposures.size());
    return exposures.subList(count, exposures.size());
  }

  private <T> void await(CompletableFuture<T> future, Consumer<? super T> note) {
    Futures.listen(
        future,
        value ->
            run(
                () -> {
                  note.accept(value);
                  step();
                }),
        this::fail);
  }

  private void run(Runnable step) {
    try {
      executor.execute(
          () -> {
            try {
              step.run();
            } catch (RuntimeException | OutOfMemoryError failure) {
              fail(failure);
            }
          });
    } catch (RejectedExecutionException stopping) {
      fail(stopping);
    }
  }

  private void fail(Throwable why) {
    var _ = convoys.depart(this);
    seatNewcomers();
    for (Seat seat : seats) {
      PickQueue queue = seat.queue;
      convoys.leave(seat);
      if (queue != null) {
        queue.fail(why);
      }
    }
  }
}
