package skytile.cli;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skytile.exposure.Chips;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.telescope.IngestSettings;
import skytile.world.BadInput;

/** The options that say how files of detections are to be read. */
final class IngestOptions {
  @Option(
      names = "--mjd",
      paramLabel = "MJD",
      description = "The time (mid-exposure, TAI), for files that do not say.")
  private @Nullable Double mjd;

  @Option(
      names = "--band",
      paramLabel = "BAND",
      description = "The band (u g r i z y), for files that do not say.")
  private @Nullable String band;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The exposure's id, for files that do not say. Without one, the next is taken.")
  private @Nullable Long id;

  @Option(
      names = "--column",
      paramLabel = "FIELD=NAME",
      description =
          "The column that holds chip, source, ra, dec, flux, fluxErr, flags, exposureId, mjd,"
              + " band or limitFlux. An empty NAME says that none does.")
  private Map<String, String> columns = new LinkedHashMap<>();

  @Option(
      names = "--unit",
      paramLabel = "FIELD=UNIT",
      description = "A column's unit, such as flux=mJy or ra=rad, over any that the file declares.")
  private Map<String, String> units = new LinkedHashMap<>();

  @Option(
      names = "--skip-bad-rows",
      description = "Save the valid rows and list the others. By default one bad row stops all.")
  private boolean skipBadRows;

  @Option(
      names = "--skip-other-tables",
      description = "Pass over a file's tables that have no ra and dec, whatever they hold.")
  private boolean skipOtherTables;

  @Option(
      names = "--gaps",
      description =
          "Allow gaps in the ids of files that have no manifest. An exposure that"
              + " is overtaken can never be saved.")
  private boolean gaps;

  @Option(
      names = "--jump",
      description =
          "Allow a time before the previous exposure's or over 366 days after it, as an archive may"
              + " have, or an id over 1,000,000 past it.")
  private boolean jump;

  @Option(
      names = "--partial-coverage",
      description = "Allow coverage whose chips miss most of the exposure's detections.")
  private boolean partialCoverage;

  @Option(
      names = "--whole",
      description =
          "The files hold all of each exposure, though it is in several of them or"
              + " on one chip, and has no manifest.")
  private boolean whole;

  @Option(
      names = "--same-time",
      description = "Allow a new exposure that has the time and band of another.")
  private boolean sameTime;

  @Option(
      names = "--chips",
      paramLabel = "LIST",
      description =
          "Refuse an exposure without rows, a table or a line 'missing' for each of these chips, as"
              + " a declared camera does; or 'any'.")
  private String chips = "any";

  @Option(
      names = "--coverage",
      negatable = true,
      description = "Refuse an exposure without coverage, as a declared camera can.")
  private boolean coverage;

  IngestSettings intake() {
    Map<Field, String> values = new EnumMap<>(Field.class);
    Optional.ofNullable(mjd).ifPresent(value -> values.put(Field.MJD, value.toString()));
    Optional.ofNullable(band).ifPresent(value -> values.put(Field.BAND, value));
    Optional.ofNullable(id).ifPresent(value -> values.put(Field.EXPOSURE_ID, value.toString()));
    for (Field field : byField(units).keySet()) {
      BadInput.require(field.hasUnits(), "--unit names " + field.label() + ", which has no unit");
    }
    Map<IngestSettings.Option, Boolean> options =
        Map.of(
            IngestSettings.Option.SKIP_BAD_ROWS, skipBadRows,
            IngestSettings.Option.WHOLE, whole,
            IngestSettings.Option.GAPS, gaps,
            IngestSettings.Option.JUMP, jump,
            IngestSettings.Option.SAME_TIME, sameTime,
            IngestSettings.Option.PARTIAL_COVERAGE, partialCoverage,
            IngestSettings.Option.COVERAGE, coverage);
    return new IngestSettings(
        new Mapping(byField(columns), byField(units), values, skipOtherTables),
        options.keySet().stream().filter(options::get).collect(Collectors.toSet()),
        chips.equals("any") ? new BitSet() : Chips.parse(chips));
  }

  static Map<Field, String> byField(Map<String, String> byLabel) {
    Map<Field, String> byField = new EnumMap<>(Field.class);
    byLabel.forEach((label, text) -> byField.put(Field.labelled(label), text));
    return byField;
  }
}
