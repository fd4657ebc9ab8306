package skytile.save.chips;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import skytile.cluster.Timeouts;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.Coverage;
import skytile.exposure.DeclaredCamera;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.EarlierReading;

/**
 * The requests of a {@link Gathering} that came with a receipt, and the rule of when they are tried
 * against it. Neither today's camera nor a deadline counts.
 *
 * <p>They are tried whenever there is news, of chips or of cameras, once they fill some camera or
 * have stopped coming. Chips that do not add up wait. They are refused only when no camera that the
 * survey has had could bring more, and nothing has come for a good while.
 */
final class ResentChips {
  /** A camera that is lost too, and not yet declared again, may have had more chips. */
  static final Duration BEFORE_REFUSAL = Timeouts.SLOW;

  private record Request(ChipHeading sent, ChipBody body) {
    ChipBody under(String units) {
      return body.earlier().stream()
          .filter(it -> it.units().equals(units))
          .map(EarlierReading::body)
          .findAny()
          .orElse(body);
    }

    /** Whether nothing of the older one can count beside it. */
    boolean replaces(Request older) {
      return (watcher().isPresent() && watcher().equals(older.watcher()))
          || (sent.chips().isEmpty() == older.sent.chips().isEmpty()
              && withRows().containsAll(older.withRows())
              && body.covers().containsAll(older.body.covers())
              && withOutlines().containsAll(older.withOutlines()));
    }

    private Optional<Long> watcher() {
      return sent.offer().map(ChipRequests.ChipOffer::watcher);
    }

    private List<Integer> withRows() {
      return body.rows().stream().map(ChipRows::chip).toList();
    }

    private List<Integer> withOutlines() {
      return body.coverage().outlines().chips().stream().map(Coverage.Chip::chip).toList();
    }
  }

  private final List<Request> requests = new ArrayList<>();
  private boolean hasNews;
  private List<DeclaredCamera> triedUnder = List.of();

  /** One that has all the chips of these, and coverage if any has. */
  static DeclaredCamera widest(List<DeclaredCamera> cameras) {
    BitSet chips = new BitSet();
    cameras.forEach(it -> chips.or(it.chipSet()));
    return DeclaredCamera.of(
        chips.isEmpty() ? Chips.all() : chips,
        cameras.stream().anyMatch(DeclaredCamera::coverage),
        Optional.empty(),
        Optional.empty(),
        false);
  }

  void noteNews() {
    hasNews = true;
  }

  void add(ChipHeading sent, ChipBody body) {
    if (sent.terms().receipt().isPresent()) {
      noteNews();
      Request next = new Request(sent, body);
      requests.removeIf(next::replaces);
      requests.add(next);
    }
  }

  /** Of the rows that only it holds. */
  long bytes() {
    return earlierReadings().mapToLong(it -> it.body().bytes()).sum();
  }

  private Stream<EarlierReading> earlierReadings() {
    return requests.stream().flatMap(it -> it.body.earlier().stream());
  }

  Optional<DueChips> due(Gathering all, List<DeclaredCamera> cameras, Duration quiet) {
    boolean isLast = all.isWhole(widest(cameras)) && quiet.compareTo(BEFORE_REFUSAL) >= 0;
    boolean isWorthATry =
        (hasNews || !cameras.equals(triedUnder))
            && (quiet.compareTo(Gathering.IN_TRANSIT) >= 0
                || cameras.stream().anyMatch(all::isWhole));
    if (requests.isEmpty() || !(isLast || isWorthATry)) {
      return Optional.empty();
    }
    hasNews = false;
    triedUnder = cameras;
    List<Gathering.Batch> ways = new ArrayList<>(List.of(all.batch(new BitSet())));
    // A chip without the receipt may be one that came too late the first time.
    Optional.of(replay(Request::body)).filter(it -> !ways.contains(it)).ifPresent(ways::add);
    earlierReadings()
        .map(EarlierReading::units)
        .distinct()
        .forEach(units -> ways.add(replay(it -> it.under(units))));
    return Optional.of(
        new ContentSearch(
            all.terms().receipt().orElseThrow().content(),
            ways,
            cameras.stream().map(DeclaredCamera::chipSet).distinct().toList(),
            isLast));
  }

  private Gathering.Batch replay(Function<Request, ChipBody> reading) {
    Gathering again = new Gathering(requests.getFirst().sent, 0);
    requests.forEach(it -> again.add(it.sent, reading.apply(it), 0));
    return again.batch(new BitSet());
  }
}
