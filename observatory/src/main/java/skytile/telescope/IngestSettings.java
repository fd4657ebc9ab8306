package skytile.telescope;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import skytile.exposure.Column;
import skytile.table.Mapping;

/**
 * How files are taken in.
 *
 * @param allowGaps whether ids may be given up without their own {@code .skip}
 * @param allowJumps the server's {@code jump}: time may go back or over a year on, and ids far
 *     ahead
 * @param partialCoverage whether a coverage may miss most of its exposure's detections
 * @param chips those that an exposure in chip files must have, if the user has said
 */
public record IngestSettings(
    Mapping mapping,
    boolean skipBadRows,
    boolean allowGaps,
    boolean allowJumps,
    boolean partialCoverage,
    Optional<BitSet> chips) {
  public static final IngestSettings DEFAULT =
      new IngestSettings(Mapping.NONE, false, false, false, false, Optional.empty());

  /** The same, keeping these of a survey's own columns. */
  public IngestSettings with(List<Column> columns) {
    return new IngestSettings(
        mapping.with(columns), skipBadRows, allowGaps, allowJumps, partialCoverage, chips);
  }

  IngestSettings skippingBadRows() {
    return new IngestSettings(mapping, true, allowGaps, allowJumps, partialCoverage, chips);
  }

  IngestSettings ignoringRemarks() {
    return new IngestSettings(
        mapping.ignoringRemarks(), skipBadRows, allowGaps, allowJumps, partialCoverage, chips);
  }

  boolean expectsChips() {
    return chips.filter(it -> !it.isEmpty()).isPresent();
  }

  /** The same, but taking any time, id and coverage for meant. */
  IngestSettings withoutDoubts() {
    return new IngestSettings(mapping, skipBadRows, allowGaps, true, true, chips);
  }
}
