package skytile.survey;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.ExtraCells;
import skytile.verify.SentChip;
import skytile.verify.SentColumns;
import skytile.verify.SentExposure;

/** The verifier shares no type with the server, so exposures are handed over through this. */
public final class ForVerifier {
  private ForVerifier() {}

  public static SentExposure sent(Exposure e) {
    return sent(e, List.of());
  }

  /** The same where its extras are in these columns. */
  public static SentExposure sent(Exposure e, List<Column> columns) {
    return new SentExposure(
        e.id(),
        e.mjd(),
        e.band().letter(),
        e.keys(),
        e.ra(),
        e.dec(),
        e.flux(),
        e.fluxErr(),
        e.flags(),
        e.coverage().chips().stream().map(ForVerifier::sent).toList(),
        columns.isEmpty() ? Optional.empty() : Optional.of(columns(e, columns)));
  }

  private static SentColumns columns(Exposure e, List<Column> columns) {
    return SentColumns.of(
        columns.stream().map(Column::name).collect(Collectors.toSet()),
        columns.stream().filter(Column::history).map(Column::name).collect(Collectors.toSet()),
        IntStream.range(0, e.size()).mapToLong(e::alertId).toArray(),
        row -> {
          Map<String, Object> values = new HashMap<>();
          for (ExtraCells cell = e.extras().cells(row); cell.next(); ) {
            values.put(columns.get(cell.number()).name(), boxed(cell));
          }
          return values;
        });
  }

  private static Object boxed(ExtraCells cell) {
    return switch (cell.type()) {
      case BOOLEAN -> cell.bits() != 0;
      case INT -> (int) cell.bits();
      case LONG -> cell.bits();
      case FLOAT -> Float.intBitsToFloat((int) cell.bits());
      case DOUBLE -> Double.longBitsToDouble(cell.bits());
    };
  }

  private static SentChip sent(Coverage.Chip chip) {
    return new SentChip(
        chip.chip(),
        chip.limitFlux(),
        chip.corners().stream().flatMap(at -> Stream.of(at.raDeg(), at.decDeg())).toList());
  }
}
