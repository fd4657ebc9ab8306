package skytile.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/**
 * Refuses positions whose minutes, seconds or sign are in other columns. Measured coordinates are
 * never all whole numbers, so it takes little else to show that: a name, or the cells beside them.
 */
final class SplitPositions {
  private static final String MINUTES = "(m|mm|[ad]m|(arc|a)?min(ute)?s?|['\u2032])(\\.?[0-9])?";
  private static final String SIGN = "(sign|sgn|-)";

  /** These name a part wherever they stand. */
  private static final Pattern NAMED_MINUTES =
      Pattern.compile("(?i)(r\\.?a|dec?l?)\\.?[-_ ]?" + MINUTES);

  private static final Pattern NAMED_SIGN =
      Pattern.compile("(?i)dec?l?[-_ ]?" + SIGN + "|" + SIGN + "[-_ ]?dec?l?");

  /** These do beside a coordinate. A spreadsheet's merged cells leave a column with no name. */
  private static final Pattern BARE_MINUTES = Pattern.compile("(?i)" + MINUTES + "|unnamed.*|");

  private static final Pattern BARE_SIGN =
      Pattern.compile("(?i)" + SIGN + "|\\+/?-|\u00b1|hemisphere|n/?s");

  private final Binding binding;
  private final Optional<String> minutes;
  private final Optional<String> sign;
  private final int afterRa;
  private final int afterDec;

  /** The slots gain the columns that follow ra and dec, if neither is read. */
  SplitPositions(List<Column> columns, Binding binding, IntArrayList slots) {
    this.binding = binding;
    int ra = slots.getInt(Field.RA.slot);
    int dec = slots.getInt(Field.DEC.slot);
    List<Column> searched = ra == Row.ABSENT || dec == Row.ABSENT ? List.of() : columns;
    minutes = find(searched, NAMED_MINUTES, BARE_MINUTES, List.of(ra + 1, dec + 1));
    sign = find(searched, NAMED_SIGN, BARE_SIGN, List.of(dec - 1));
    boolean areApart = isSpare(searched, ra + 1) && isSpare(searched, dec + 1);
    afterRa = areApart ? DeclaredBinding.slotOf(ra + 1, slots) : Row.ABSENT;
    afterDec = areApart ? DeclaredBinding.slotOf(dec + 1, slots) : Row.ABSENT;
  }

  private Optional<String> find(
      List<Column> columns, Pattern anywhere, Pattern bare, List<Integer> beside) {
    return IntStream.range(0, columns.size())
        .filter(at -> !binding.reads(at))
        .filter(
            at ->
                anywhere.matcher(columns.get(at).name()).matches()
                    || (beside.contains(at) && bare.matcher(columns.get(at).name()).matches()))
        .mapToObj(at -> Row.quote(columns.get(at).title()))
        .findFirst();
  }

  private boolean isSpare(List<Column> columns, int at) {
    return at < columns.size()
        && !binding.reads(at)
        && columns.get(at).declarations().stream()
            .noneMatch(each -> each.aspect() == Aspect.UNSUPPORTED);
  }

  Tally newTally() {
    return new Tally();
  }

  void requireWhole(Tally seen) {
    boolean hasWholeOnes = seen.wholeRas == seen.rows || seen.wholeDecs == seen.rows;
    Optional<String> part =
        minutes
            .filter(_ -> hasWholeOnes)
            .or(() -> sign.filter(_ -> !seen.hasNegativeDec))
            .or(() -> Optional.of("the column after each").filter(_ -> seen.split == seen.rows));
    if (seen.rows > 0 && part.isPresent()) {
      throw new BadInput(
          "the positions in %s and %s seem to go on in %s; join the parts of each in one column, or remove that column"
              .formatted(
                  Row.quote(binding.nameOf(Field.RA)),
                  Row.quote(binding.nameOf(Field.DEC)),
                  part.get()));
    }
  }

  /** What the rows under one cursor have shown. */
  final class Tally {
    private long rows;
    private long wholeRas;
    private long wholeDecs;
    private long split;
    private boolean hasNegativeDec;

    void see(Row row) {
      if ((minutes.isEmpty() && sign.isEmpty() && afterRa == Row.ABSENT)
          || row.isEmpty(Field.DEC.slot)) {
        return;
      }
      boolean isRaWhole = isWhole(row, Field.RA.slot);
      boolean isDecWhole = isWhole(row, Field.DEC.slot);
      rows++;
      wholeRas += isRaWhole ? 1 : 0;
      wholeDecs += isDecWhole ? 1 : 0;
      split +=
          isRaWhole && isDecWhole && isSixtieths(row, afterRa) && isSixtieths(row, afterDec)
              ? 1
              : 0;
      hasNegativeDec |= sign.isPresent() && row.text(Field.DEC.slot).startsWith("-");
    }

    void add(Tally other) {
      rows += other.rows;
      wholeRas += other.wholeRas;
      wholeDecs += other.wholeDecs;
      split += other.split;
      hasNegativeDec |= other.hasNegativeDec;
    }
  }

  private static boolean isWhole(Row row, int slot) {
    return !row.isText(slot) && row.real(slot) == Math.rint(row.real(slot));
  }

  private static boolean isSixtieths(Row row, int slot) {
    return slot != Row.ABSENT && !row.isText(slot) && row.real(slot) >= 0 && row.real(slot) < 60;
  }
}
