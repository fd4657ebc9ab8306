package skytile.telescope;

import java.util.stream.Stream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The numbers in names that count exposures, as times, dates and chips do not. */
final class Counters {
  /** Such as 61409.25, 20270105T031500, 1798772100 and 2027-01-05_03-15; or else a counter. */
  private static final Pattern TIME_OR_COUNTER =
      Pattern.compile(
          "[0-9]+\\.[0-9]+|[0-9]{8,}(?:[-_T][0-9]{6}(?![0-9]))?"
              + "|[0-9]{2,4}(?:[-:_T][0-9]{2}(?![0-9])){2,}|([0-9]+)");

  private static final Pattern DIGITS = Pattern.compile("[0-9]{1,18}");

  /** Two names are the same up to a counter, which rises from one to the other. */
  record Rise(String prefix, long from, long to) {
    /** The first number after {@code from} that has no {@code .skip} with the same prefix. */
    long expected(List<Path> skips) {
      return firstAfter(
          from,
          givingUp(skips)
              .filter(name -> name.startsWith(prefix))
              .map(name -> DIGITS.matcher(name.substring(prefix.length())))
              .filter(Matcher::lookingAt)
              .map(number -> Long.valueOf(number.group()))
              .collect(Collectors.toSet()));
    }
  }

  private Counters() {}

  static Optional<Rise> rise(String before, String name) {
    List<MatchResult> earlier = in(before);
    List<MatchResult> later = in(name);
    for (int at = 0; at < Math.min(earlier.size(), later.size()); at++) {
      String prefix = name.substring(0, later.get(at).start());
      long from = Long.parseLong(earlier.get(at).group());
      long to = Long.parseLong(later.get(at).group());
      if (from < to && prefix.equals(before.substring(0, earlier.get(at).start()))) {
        return Optional.of(new Rise(prefix, from, to));
      }
    }
    return Optional.empty();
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
