package skytile.exposure;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.world.BadInput;

/** Sets of chips as users write them. */
public final class Chips {
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,3})(?:-([0-9]{1,3}))?");

  private Chips() {}

  public static BitSet parse(String text) {
    return parse("chips", text);
  }

  /** The name is that of the option or parameter, for the refusal. */
  public static BitSet parse(String name, String text) {
    Supplier<BadInput> refusal =
        () ->
            new BadInput(
                "%s '%s' is not a list of chips from 0 to %s, such as 0-199 or 0-3,7"
                    .formatted(name, text, Ids.MAX_CHIP));
    BitSet chips = new BitSet();
    for (String item : text.split(",", -1)) {
      Matcher range = RANGE.matcher(item);
      if (!range.matches()) {
        throw refusal.get();
      }
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (first > last || last > Ids.MAX_CHIP) {
        throw refusal.get();
      }
      chips.set(first, last + 1);
    }
    return chips;
  }

  /** Writes rising chips as {@link #parse} reads them. */
  public static String format(List<Integer> chips) {
    return format(setOf(chips));
  }

  public static String format(BitSet set) {
    StringJoiner text = new StringJoiner(",");
    for (int first = set.nextSetBit(0); first >= 0; ) {
      int last = set.nextClearBit(first) - 1;
      text.add(first == last ? Integer.toString(first) : first + "-" + last);
      first = set.nextSetBit(last + 1);
    }
    return text.toString();
  }

  public static BitSet all() {
    BitSet all = new BitSet();
    all.set(0, Ids.MAX_CHIP + 1);
    return all;
  }

  public static BitSet setOf(Collection<Integer> chips) {
    BitSet set = new BitSet();
    chips.forEach(set::set);
    return set;
  }
}
