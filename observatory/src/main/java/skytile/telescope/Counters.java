package skytile.telescope;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/** The numbers in names that count exposures, as times, dates and chips do not. */
final class Counters {
  /** As in exp_00001230. After a date, that may be a time just past midnight. */
  private static final String PADDED =
      "(?<![0-9]{4}[-_]?[0-9]{2}[-_]?[0-9]{2}[-_T.])0[0-9]{7,17}(?![0-9])";

  /** Before any number has counted, one that leaps so far beside one that rises by 1 is a field. */
  private static final int LEAP = 20;

  /** Such as 61409.25, 20270105T031500, 1798772100 and 2027-01-05_03-15; or else a counter. */
  private static final Pattern TIME_OR_COUNTER =
      Pattern.compile(
          "[0-9]+"
              + FileNames.POINT
              + "[0-9]+|(?!"
              + PADDED
              + ")[0-9]{8,}(?:[-_T][0-9]{6}(?![0-9])(?:\\.[0-9]+)?|\\.[0-9]{5,})?"
              + "|[0-9]{2,4}(?:[-:_T][0-9]{2}(?![0-9])){4,}\\.[0-9]+"
              + "|[0-9]{2,4}(?:[-:_T][0-9]{2}(?![0-9])){2,}|([0-9]+)");

  private static final Pattern DATE =
      Pattern.compile("(19|20)[0-9]{2}[-_]?[01][0-9][-_]?[0-3][0-9]");
  private static final Pattern DIGITS = Pattern.compile("[0-9]{1,18}");

  /**
   * A counter that rises from one name to the next.
   *
   * @param prefix of the later name, up to the counter
   * @param earlierName if the names' times differ, so that those between have prefixes of their own
   * @param runsOn whether the names differ in form, so that the counter has no fixed place
   */
  record Rise(String prefix, long from, long to, Optional<String> earlierName, boolean runsOn) {
    Rise(String prefix, long from, long to, Optional<String> earlierName) {
      this(prefix, from, to, earlierName, false);
    }

    /** The first number after {@code from} that has no {@code .skip} of its own. */
    long expected(List<Path> skips) {
      return firstAfter(from, givenUp(skips));
    }

    Set<Long> givenUp(List<Path> skips) {
      return givingUp(skips).flatMap(this::numberIn).collect(Collectors.toSet());
    }

    private Stream<Long> numberIn(String skip) {
      if (skip.startsWith(prefix)) {
        Matcher number = DIGITS.matcher(skip.substring(prefix.length()));
        return number.lookingAt() ? Stream.of(Long.valueOf(number.group())) : Stream.empty();
      }
      return earlierName.stream()
          .filter(earlier -> FileNames.isBefore(earlier, skip) && FileNames.isBefore(skip, prefix))
          .flatMap(_ -> counterIn(skip).stream())
          .map(Counters::valueOf);
    }

    private Optional<MatchResult> counterIn(String name) {
      return runsOn
          ? CounterPlaces.byItsLooks(name)
          : in(name).stream().skip(in(prefix).size()).findFirst();
    }

    /** A name that only takes up its own series shows no gap, nor that it is next among all. */
    private Optional<Rise> withinItsSeries(List<String> sent, String name) {
      if (earlierName.isEmpty() || to - from == 1) {
        return Optional.of(this);
      }
      boolean looksIt =
          CounterPlaces.byItsLooks(name).filter(it -> it.start() == prefix.length()).isPresent();
      long end =
          Series.endBetween(
                  from, to, sent, name, looksIt ? CounterPlaces::byItsLooks : this::counterIn)
              .orElse(from);
      return Optional.of(new Rise(prefix, end, to, earlierName, runsOn)).filter(_ -> to - end > 1);
    }
  }

  private Counters() {}

  static Optional<Rise> rise(String before, String name) {
    return rise(List.of(before), name);
  }

  /**
   * Where several numbers may be the counter, that with the widest gap.
   *
   * @param sent the last names that went, in order; at least one, which may be ""
   */
  static Optional<Rise> rise(List<String> sent, String name) {
    String before = sent.getLast();
    List<MatchResult> earlier = in(before);
    List<MatchResult> later = in(name);
    IntFunction<String> prefix = at -> name.substring(0, later.get(at).start());
    IntPredicate isFirstToDiffer =
        at -> prefix.apply(at).equals(before.substring(0, earlier.get(at).start()));
    IntToLongFunction step = at -> valueOf(later.get(at)) - valueOf(earlier.get(at));
    CounterPlaces places = new CounterPlaces(sent, name);
    boolean isTimed = differInTime(before, name);
    boolean isAlike =
        earlier.size() == later.size() && (isTimed || later.isEmpty() || isFirstToDiffer.test(0));
    List<Integer> moved =
        IntStream.range(0, Math.min(earlier.size(), later.size()))
            .filter(at -> step.applyAsLong(at) != 0)
            .boxed()
            .toList();
    IntPredicate isRival =
        at -> !places.isMarkedAsAnother(at) || places.hasCounted(at) || step.applyAsLong(at) == 1;
    boolean hasNoRival = !isAlike || moved.stream().limit(1).noneMatch(isRival::test);
    Optional<Rise> running = runningOn(CounterPlaces.recent(sent), name, hasNoRival);
    IntPredicate counts =
        at ->
            places.hasCounted(at)
                || running.filter(rise -> rise.prefix.equals(prefix.apply(at))).isPresent();
    List<Integer> changed =
        moved.stream()
            .filter(at -> isFirstToDiffer.test(at) || (isAlike && (isTimed || counts.test(at))))
            .toList();
    List<Integer> likeliest = places.likeliest(changed);
    boolean oneFollows = likeliest.stream().anyMatch(at -> step.applyAsLong(at) == 1);
    IntPredicate leaps = at -> oneFollows && !places.hasCounted(at) && step.applyAsLong(at) > LEAP;
    IntPredicate yields =
        at ->
            !likeliest.contains(at)
                && likeliest.stream()
                    .anyMatch(it -> step.applyAsLong(it) > 0 && places.yieldsTo(at, it));
    IntPredicate leads = isFirstToDiffer.and(yields.negate());
    return changed.stream()
        .filter(at -> leads.test(at) || (likeliest.contains(at) && !leaps.test(at)))
        .filter(at -> step.applyAsLong(at) > 0)
        .max(Comparator.comparingLong(step::applyAsLong))
        .map(
            at ->
                new Rise(
                    prefix.apply(at),
                    valueOf(earlier.get(at)),
                    valueOf(later.get(at)),
                    Optional.of(before).filter(_ -> !isFirstToDiffer.test(at))))
        .or(() -> isAlike ? Optional.empty() : running)
        .flatMap(rise -> isAlike && isTimed ? Optional.of(rise) : rise.withinItsSeries(sent, name));
  }

  /**
   * The counter through a change of band or target, as from g_0007 to r_0009.
   *
   * @param trustsPadding whether a number that keeps its padded width need not have counted yet
   */
  private static Optional<Rise> runningOn(List<String> sent, String name, boolean trustsPadding) {
    List<String> earlier =
        sent.stream()
            .map(it -> CounterPlaces.byItsLooks(it).map(MatchResult::group).orElse(""))
            .toList();
    String from = earlier.getLast();
    CounterPlaces past = new CounterPlaces(earlier, from);
    Predicate<MatchResult> isPaddedAlike =
        to -> CounterPlaces.isPadded(to) && to.group().length() == from.length();
    return CounterPlaces.byItsLooks(name)
        .filter(to -> !from.isEmpty() && valueOf(to) > Long.parseLong(from))
        .filter(
            to ->
                to.group()
                    .equals(StringUtils.leftPad(Long.toString(valueOf(to)), from.length(), '0')))
        .filter(
            to ->
                to.group().length() == from.length() || valueOf(to) - Long.parseLong(from) <= LEAP)
        .filter(
            to -> (trustsPadding && isPaddedAlike.test(to)) ? past.mayCount(0) : past.hasCounted(0))
        .map(
            to ->
                new Rise(
                    name.substring(0, to.start()),
                    Long.parseLong(from),
                    valueOf(to),
                    Optional.of(sent.getLast()),
                    /* runsOn= */ true));
  }

  /**
   * Whether a name that shows no {@link #rise} has a counter. As the time of day moves, a number
   * that stays, as in v2, is none. Nor is one that falls within a date, unless it has counted so
   * far or starts again at 1.
   */
  static boolean mayCount(List<String> sent, String name) {
    String before = sent.getLast();
    List<Long> earlier = valuesIn(before);
    List<Long> later = valuesIn(name);
    CounterPlaces places = new CounterPlaces(sent, name);
    if (earlier.size() != later.size() || !hasItsOwnTime(before, name, name.length())) {
      return places.hasAnyBeside(firstDifference(before, name), differInTime(before, name));
    }
    Matcher date = DATE.matcher(name);
    boolean isOneDate = date.find() && before.startsWith(name.substring(0, date.end()));
    return IntStream.range(0, later.size())
        .filter(at -> !later.get(at).equals(earlier.get(at)))
        .anyMatch(at -> !isOneDate || later.get(at) <= 1 || places.hasCounted(at));
  }

  static List<Long> valuesIn(String name) {
    return in(name).stream().map(Counters::valueOf).toList();
  }

  private static int firstDifference(String before, String name) {
    return Arrays.mismatch(before.toCharArray(), name.toCharArray());
  }

  /** Whether the first difference between two names lies in a time or a date. */
  private static boolean differInTime(String before, String name) {
    int at = firstDifference(before, name);
    return TIME_OR_COUNTER
        .matcher(name)
        .results()
        .anyMatch(each -> each.group(1) == null && each.start() <= at && at < each.end());
  }

  /**
   * The name, such as e9 for e10, that may be missing since the one before and that sorts after
   * this one as text. With none before, only a round number can have overtaken another in that way,
   * unless there may be gaps.
   */
  static Optional<String> shorter(String before, String name, List<Path> skips, boolean hasGaps) {
    Optional<Rise> round =
        in(name).stream()
            .reduce((_, last) -> last)
            .filter(last -> hasGaps || last.group().matches("10+"))
            .filter(last -> !hasGaps || !hasItsOwnTime(before, name, last.start()))
            .map(
                last ->
                    new Rise(name.substring(0, last.start()), 0, valueOf(last), Optional.empty()));
    return rise(before, name)
        .or(() -> round)
        .filter(rise -> rise.earlierName.isEmpty() && name.startsWith(rise.prefix + rise.to))
        .flatMap(
            rise -> {
              long nines = Math.powExact(10L, Long.toString(rise.to).length() - 1) - 1;
              return Optional.of(rise.prefix + nines)
                  .filter(_ -> rise.from < nines && !rise.givenUp(skips).contains(nines));
            });
  }

  /** Whether a new time of day comes before the number, so that no other name begins alike. */
  private static boolean hasItsOwnTime(String before, String name, int numberAt) {
    return differInTime(before, name) && hasATime(name.substring(0, numberAt));
  }

  /** A date alone is none. */
  static boolean hasATime(String name) {
    return TIME_OR_COUNTER
        .matcher(name)
        .results()
        .anyMatch(each -> each.group(1) == null && !DATE.matcher(each.group()).matches());
  }

  static long valueOf(MatchResult counter) {
    return Long.parseLong(counter.group());
  }

  /** A {@code .skip} gives up the {@code exposureId=} in its name, or else its only number. */
  static Set<Long> skippedIds(List<Path> skips) {
    return givingUp(skips)
        .map(name -> name.replaceFirst("(?i).*exposureId=([0-9]+).*", "$1"))
        .map(name -> DIGITS.matcher(name).results().toList())
        .filter(numbers -> numbers.size() == 1)
        .map(numbers -> Long.valueOf(numbers.getFirst().group()))
        .collect(Collectors.toSet());
  }

  /** To set aside one chip's file, or an attempt that was abandoned, gives up no exposure. */
  private static Stream<String> givingUp(List<Path> skips) {
    return skips.stream()
        .filter(skip -> !Listing.isTemporary(FileNames.unskipped(skip)))
        .map(FileNames::nameOf)
        .filter(name -> name.equals(FileNames.withoutChip(name)));
  }

  static long firstAfter(long number, Set<Long> givenUp) {
    long next = number + 1;
    while (givenUp.contains(next)) {
      next++;
    }
    return next;
  }

  static List<MatchResult> in(String name) {
    return TIME_OR_COUNTER.matcher(name).results().filter(each -> each.group(1) != null).toList();
  }
}
