package skytile.telescope;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import skytile.exposure.Column;
import skytile.table.Mapping;

/**
 * How files are taken in.
 *
 * @param chips those that each new exposure must have, whatever camera is declared
 */
public record IngestSettings(Mapping mapping, Set<Option> options, BitSet chips) {
  /** What the user can say, each with the option of that name. */
  public enum Option {
    SKIP_BAD_ROWS,
    /** The given files hold all of each exposure that no manifest lists. */
    WHOLE,
    /** Ids may be given up without their own {@code .skip}. */
    GAPS,
    /** The server's {@code jump}: time may go back or over a year on, and ids far ahead. */
    JUMP,
    /** A new exposure may have the time and band of another. */
    SAME_TIME,
    /** A coverage may miss most of its exposure's detections. */
    PARTIAL_COVERAGE,
    /** Each new exposure must have coverage. */
    COVERAGE
  }

  public static final IngestSettings DEFAULT =
      new IngestSettings(Mapping.NONE, Set.of(), new BitSet());

  public boolean has(Option option) {
    return options.contains(option);
  }

  /** The same, keeping these of a survey's own columns. */
  public IngestSettings with(List<Column> columns) {
    return new IngestSettings(mapping.with(columns), options, chips);
  }

  IngestSettings with(Mapping other) {
    return new IngestSettings(other, options, chips);
  }

  IngestSettings ignoringRemarks() {
    return new IngestSettings(mapping.ignoringRemarks(), options, chips);
  }
}
