package skytile.telescope;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Which of a name's numbers may count exposures. The step to that name must not decide, since a gap
 * would then make the true counter lose to a field's number that rises by 1.
 */
final class CounterPlaces {
  private static final Pattern OF_AN_EXPOSURE =
      Pattern.compile("(?is)(.*[^a-z])?(e|exp|exposure|visit|seq)[-_=]?");
  private static final Pattern OF_SOMETHING_ELSE =
      Pattern.compile("(?is)(.*[^a-z])?(f|v|cam|(field|fld|tile|ptg|pointing|target)[-_=]?)");

  private static final int RECENT_NAMES = 9;

  private final String name;
  private final List<MatchResult> numbers;

  /** For each place, how often it rose by 1 from one sent name to the next. */
  private final int[] counted;

  private final BitSet stoodOrFell = new BitSet();

  /** A counter may start again, but it does not stand while other numbers move. */
  private final BitSet stoodAlone = new BitSet();

  private int pairs;

  CounterPlaces(List<String> sent, String name) {
    this.name = name;
    numbers = Counters.in(name);
    counted = new int[numbers.size()];
    List<List<Long>> values = recent(sent).stream().map(Counters::valuesIn).toList();
    for (int at = 1; at < values.size(); at++) {
      List<Long> earlier = values.get(at - 1);
      List<Long> later = values.get(at);
      if (earlier.size() == counted.length && later.size() == counted.length) {
        pairs++;
        for (int place = 0; place < counted.length; place++) {
          counted[place] += later.get(place) - earlier.get(place) == 1 ? 1 : 0;
          if (later.get(place) <= earlier.get(place)) {
            stoodOrFell.set(place);
          }
          if (later.get(place).equals(earlier.get(place)) && !later.equals(earlier)) {
            stoodAlone.set(place);
          }
        }
      }
    }
  }

  static List<String> recent(List<String> sent) {
    return sent.subList(Math.max(0, sent.size() - RECENT_NAMES), sent.size());
  }

  /** The number that looks most like a counter, where names differ too much to compare places. */
  static Optional<MatchResult> byItsLooks(String name) {
    CounterPlaces places = new CounterPlaces(List.of(), name);
    List<Integer> all = IntStream.range(0, places.numbers.size()).boxed().toList();
    return best(all, places::rankOfItsLooks).reversed().stream()
        .filter(at -> places.rankOfItsLooks(at) > 0)
        .findFirst()
        .map(places.numbers::get);
  }

  /** Digits within a word, as in NGC1300 and 300s, are likelier a name or a measure. */
  private int rankOfItsLooks(int place) {
    MatchResult number = numbers.get(place);
    int word = rankOfItsWord(place);
    if (word == 0) {
      return isPadded(number) ? 1 : 0;
    }
    if (word == 1 && !number.group().startsWith("0")) {
      if (number.group().length() < 3) {
        return 0;
      } else if (isLetter(number.start() - 1) || isLetter(number.end())) {
        return 2;
      }
    }
    return isPadded(number) ? 4 : 3;
  }

  private boolean isLetter(int at) {
    return at >= 0 && at < name.length() && Character.isLetter(name.charAt(at));
  }

  boolean isMarkedAsAnother(int place) {
    return rankOfItsWord(place) == 0;
  }

  /** Whether a number is so plainly not the counter, beside that one, that it may leap. */
  boolean yieldsTo(int place, int counter) {
    if (hasCounted(place) && counted[place] >= counted[counter]) {
      return false;
    }
    return isMarkedAsAnother(place)
        || (rankOfItsWord(place) == 1 && stoodAlone.get(place) && !stoodOrFell.get(counter));
  }

  /** Those of these places that are equally likely, by their past, their words and their width. */
  List<Integer> likeliest(List<Integer> places) {
    List<Integer> rising = best(places, at -> mayCount(at) ? 1 : 0);
    rising = best(rising, at -> stoodAlone.get(at) ? 0 : 1);
    return best(
        best(rising, this::rankOfItsWord),
        at -> isPadded(numbers.get(at)) ? rankOfItsLooks(at) : 0);
  }

  boolean mayCount(int place) {
    return hasCounted(place) || !stoodOrFell.get(place);
  }

  boolean hasCounted(int place) {
    return counted[place] > 0 && 2 * counted[place] >= pairs;
  }

  /** Whether a number may count, which none can in the start that a name shares with the last. */
  boolean hasAnyBeside(int sharedChars, boolean differsInTime) {
    return IntStream.range(0, numbers.size())
        .anyMatch(
            at -> numbers.get(at).end() > sharedChars || (!differsInTime && rankOfItsWord(at) > 0));
  }

  private int rankOfItsWord(int place) {
    String before = name.substring(0, numbers.get(place).start());
    if (OF_SOMETHING_ELSE.matcher(before).matches()) {
      return 0;
    }
    return OF_AN_EXPOSURE.matcher(before).matches() ? 2 : 1;
  }

  static boolean isPadded(MatchResult number) {
    return number.group().matches("0.*|.{4,}");
  }

  private static List<Integer> best(List<Integer> places, IntUnaryOperator rank) {
    int top = places.stream().mapToInt(rank::applyAsInt).max().orElse(0);
    return places.stream().filter(at -> rank.applyAsInt(at) == top).toList();
  }
}
