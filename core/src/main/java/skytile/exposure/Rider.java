package skytile.exposure;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import skytile.world.BadInput;

/**
 * An event that changes later alerts, and is no exposure. Exposures' ids are a survey's only clock,
 * so a rider waits in the ledger until an exposure is saved, takes effect with that one, and is
 * hashed into its link of the {@link HistoryDigest}.
 */
public sealed interface Rider {
  /** What a {@link #label} looks like. */
  Pattern LABEL = Pattern.compile("column~\\w+~[a-z]+(~history)?|withdrawal~\\d+(~[\\d_-]+)?");

  /**
   * All of it that alerts depend on, in characters that a URL need not escape. Digests and receipts
   * hold this text, so it must never change.
   */
  String label();

  /** The same for an order that is given again after a loss, perhaps with another reason. */
  default String identity() {
    return this instanceof Withdrawal it ? label() + " of " + it.content() : label();
  }

  /** A label, in words for an operator. */
  static String describe(String label) {
    List<String> words = List.of(label.split("~", -1));
    if (words.getFirst().equals("column")) {
      return "the column " + String.join(":", words.subList(1, words.size()));
    }
    if (RiderLabels.Bundle.in(label).isPresent()) {
      return "one or more of the " + words.get(1) + " older withdrawals that it took";
    }
    String chips = words.size() == 2 ? "" : ", chips " + words.getLast().replace('_', ',');
    return "the withdrawal of exposure " + words.get(1) + chips;
  }

  /** Declares one of the survey's own columns. */
  record NewColumn(Column column) implements Rider {
    private static final String MARK = "column~";

    public NewColumn {
      Column.requireName(column.name());
    }

    /** The column that a label declares, if it is of one. */
    public static Optional<Column> in(String label) {
      return Optional.of(label)
          .filter(it -> it.startsWith(MARK))
          .map(it -> Column.parse(it.substring(MARK.length()).replace('~', ':')));
    }

    @Override
    public String label() {
      return MARK + column.toString().replace(':', '~');
    }
  }

  /**
   * Withdraws an exposure's detections from the summaries of later alerts.
   *
   * @param content that exposure's. A loss may give its id to another, which is not withdrawn
   * @param footprint that exposure's, so that owners keep the states of objects elsewhere
   * @param chips rising, or none for all
   */
  record Withdrawal(
      long exposureId, ContentHash content, Footprint footprint, List<Integer> chips, String reason)
      implements Rider {
    /** Every node holds all reasons in memory. */
    private static final int MAX_REASON_CHARS = 1000;

    public static Withdrawal of(ExposureRecord exposure, List<Integer> chips, String reason) {
      return new Withdrawal(exposure.id(), exposure.hash(), exposure.footprint(), chips, reason);
    }

    /** Whether that is its exposure, and not another that has or had the same id. */
    public boolean isOf(ExposureRecord exposure) {
      return exposure.id() == exposureId && exposure.hash().equals(content);
    }

    /** Gives it back, or throws {@link BadInput}. */
    public static String checkedReason(String reason) {
      BadInput.require(!reason.isBlank(), "the reason is empty; tell subscribers what was wrong");
      int length = reason.codePointCount(0, reason.length());
      BadInput.require(
          length <= MAX_REASON_CHARS,
          "the reason has %s characters, and may have %s".formatted(length, MAX_REASON_CHARS));
      return reason;
    }

    @Override
    public String label() {
      return "withdrawal~"
          + exposureId
          + (chips.isEmpty() ? "" : "~" + Chips.format(chips).replace(',', '_'));
    }
  }

  /** A rider, and the exposure that it took effect with. */
  record Carried(long exposureId, Rider rider) {
    public boolean isColumn() {
      return rider instanceof NewColumn;
    }

    public static List<Carried> by(ExposureRecord exposure) {
      return exposure.riders().stream().map(rider -> new Carried(exposure.id(), rider)).toList();
    }
  }
}
