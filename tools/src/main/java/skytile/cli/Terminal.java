package skytile.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.avro.generic.GenericRecord;
import skytile.client.StreamEvent;
import skytile.exposure.Exposure;
import skytile.exposure.Magnitudes;

/** Alerts as lines for a person to read. */
final class Terminal {
  static final String ALERT_HEADING =
      "%-15s %-19s %11s %4s %9s %9s %10s %6s %6s %8s %5s %8s"
          .formatted(
              "alertId",
              "objectId",
              "mjd",
              "band",
              "ra",
              "dec",
              "flux",
              "mag",
              "snr",
              "nHistory",
              "score",
              "outburst");

  private Terminal() {}

  /** What follows an alert's line: each match's name, or else its row, with its separation. */
  static String names(StreamEvent.Alert alert) {
    List<StreamEvent.Match> matches = new ArrayList<>(alert.matches());
    alert
        .catalogRows()
        .forEach(
            (catalog, row) ->
                matches.add(
                    new StreamEvent.Match(
                        (int) row.get("row"),
                        Optional.of(catalog + " row " + row.get("row")),
                        (double) row.get("separationArcsec"))));
    return matches.stream()
        .map(
            match ->
                String.format(
                    Locale.ROOT,
                    " %s (%.2f\")",
                    match.name().orElse("row " + match.row()).replaceAll("\\p{Cc}", "?"),
                    match.separationArcsec()))
        .collect(Collectors.joining(","));
  }

  static String line(GenericRecord alert) {
    GenericRecord detection = (GenericRecord) alert.get("detection");
    float flux = (Float) detection.get("flux");
    return String.format(
        Locale.ROOT,
        "%-15s %-19s %11.5f %4s %9.5f %9.5f %10.0f %6.2f %6.1f %8s %5.2f %8.2f",
        alert.get("alertId"),
        alert.get("objectId"),
        (Double) detection.get("mjd"),
        detection.get("band"),
        (Double) detection.get("ra"),
        (Double) detection.get("dec"),
        flux,
        Magnitudes.of(flux),
        Exposure.strength(flux, (Float) detection.get("fluxErr")),
        alert.get("nHistory"),
        (Float) alert.get("score"),
        (Float) alert.get("outburst"));
  }
}
