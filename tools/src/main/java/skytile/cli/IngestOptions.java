package skytile.cli;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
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
      showDefaultValue = Visibility.NEVER,
      description =
          "The column that holds chip, source, ra, dec, flux, fluxErr, flags, exposureId, mjd,"
              + " band or limitFlux. An empty NAME says that none does.")
  private Map<String, String> columns = new LinkedHashMap<>();

  @Option(
      names = "--unit",
      paramLabel = "FIELD=UNIT",
      showDefaultValue = Visibility.NEVER,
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
          "Allow gaps in the ids or in a watched folder's counter, and entries with neither. An"
              + " exposure that is overtaken can never be saved.")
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
      names = "--chips",
      paramLabel = "LIST",
      description =
          "The chips that an exposure in parts must have, sealed or not; or 'any' if each file or"
              + " sealed folder is whole. Default, for chip files with no seal of them all: 0-199"
              + " with --watch, and otherwise the last exposures' chips.")
  private @Nullable String chips;

  private Optional<BitSet> chips() {
    return Optional.ofNullable(chips)
        .map(text -> text.equals("any") ? new BitSet() : Chips.parse(text));
  }

  IngestSettings intake() {
    Map<Field, String> values = new EnumMap<>(Field.class);
    Optional.ofNullable(mjd).ifPresent(value -> values.put(Field.MJD, value.toString()));
    Optional.ofNullable(band).ifPresent(value -> values.put(Field.BAND, value));
    Optional.ofNullable(id).ifPresent(value -> values.put(Field.EXPOSURE_ID, value.toString()));
    for (Field field : byField(units).keySet()) {
      BadInput.require(field.hasUnits(), "--unit names " + field.label() + ", which has no unit");
    }
    return new IngestSettings(
        new Mapping(byField(columns), byField(units), values, skipOtherTables),
        skipBadRows,
        gaps,
        jump,
        partialCoverage,
        chips());
  }

  private static Map<Field, String> byField(Map<String, String> byLabel) {
    Map<Field, String> byField = new EnumMap<>(Field.class);
    byLabel.forEach((label, text) -> byField.put(Field.labelled(label), text));
    return byField;
  }
}
