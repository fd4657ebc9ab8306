package skytile.survey;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.Writer;
import java.util.Locale;
import java.util.stream.Stream;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.table.input.ExposureWriter;

/** Simulated exposures as one CSV table, which {@code ingest} takes, with the truth alongside. */
public final class TruthTable {
  private final CsvWriter csv;

  public TruthTable(Writer out) {
    csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
    csv.writeRecord(
        "exposureId mjd band chip source ra dec flux fluxErr flags truthId truthKind reliability templateFlux ssObjectId"
            .split(" ", -1));
  }

  public void write(SimulatedSurvey.Observation observation) throws IOException {
    Exposure exposure = observation.withColumns();
    for (int row = 0; row < exposure.size(); row++) {
      SimulatedDetection truth = observation.truth().get(row);
      csv.writeRecord(
          Stream.concat(
                  Stream.of(
                          exposure.id(),
                          exposure.mjd(),
                          exposure.band().letter(),
                          truth.chip(),
                          Ids.sourceOf(exposure.keys()[row]),
                          truth.position().raDeg(),
                          truth.position().decDeg(),
                          truth.flux(),
                          truth.fluxErr(),
                          truth.flags(),
                          "s" + Long.toHexString(truth.sourceId()),
                          truth.kind().name().toLowerCase(Locale.ROOT))
                      .map(String::valueOf),
                  ExposureWriter.ownTexts(exposure, row, PipelineColumns.ALL).stream())
              .toList());
    }
    csv.flush();
  }
}
