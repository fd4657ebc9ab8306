package skytile.table;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/**
 * What a survey states once for all its uploads. It counts where neither a file nor an option says.
 *
 * @param statements in the words of a title's brackets, such as "deg,ICRS"
 * @param isOfRelease50 whether files are read as release 5.0 read them, which a resend needs, and
 *     chips in a rolling upgrade. That converted no own column and no manifest's time, did not know
 *     the tables of simulate or of light curves, and took a blank integer in FITS text for 0
 */
public record SurveyUnits(Map<Field, String> statements, boolean isOfRelease50) {
  public static final SurveyUnits NONE = new SurveyUnits(Map.of());

  /** The terms in which exposures are saved, and so those of all that skytile itself writes. */
  public static final SurveyUnits SAVED =
      new SurveyUnits(
          Map.of(Field.RA, "deg,ICRS", Field.DEC, "deg,ICRS", Field.FLUX, "nJy", Field.MJD, "TAI"));

  public SurveyUnits {
    statements = Map.copyOf(statements);
  }

  public SurveyUnits(Map<Field, String> statements) {
    this(statements, false);
  }

  public SurveyUnits asInRelease50() {
    return new SurveyUnits(statements, true);
  }

  /**
   * Reads statements such as "flux=uJy ra=deg,ICRS".
   *
   * @throws BadInput unless a table of bare columns can be read under them
   */
  public static SurveyUnits parse(String text) {
    if (text.isEmpty()) {
      return NONE;
    }
    List<Field> fields = List.of(Field.RA, Field.DEC, Field.FLUX, Field.MJD);
    SurveyUnits units = new SurveyUnits(Mapping.parse(text, fields));
    units.statements.forEach(
        (field, words) ->
            BadInput.require(
                Declarations.words(words).stream().allMatch(it -> applies(it.aspect(), field)),
                "%s does not apply to %s".formatted(Row.quote(words), field.label())));
    List<Column> bare = fields.stream().map(it -> Column.titled(it.label())).toList();
    Binding _ =
        Binding.ofColumns(
            new Table.Assembled(bare, Table.Metadata.of(List.of(), new FileText()), List.of()),
            fields,
            Mapping.NONE.with(units));
    return units;
  }

  private static boolean applies(Aspect aspect, Field field) {
    return switch (aspect) {
      case FRAME, EQUINOX -> field == Field.RA || field == Field.DEC;
      case TIME_SCALE, TIME_ORIGIN -> field == Field.MJD;
      default -> true;
    };
  }

  /** An error has the unit of its flux, and a coverage those of the detections. */
  public @Nullable String of(Field field) {
    return statements.get(field.quantity());
  }

  /** As {@link #parse} takes it, unless it is of release 5.0. No two readings share one. */
  @Override
  public String toString() {
    Map<Field, String> inOrder = new EnumMap<>(Field.class);
    inOrder.putAll(statements);
    return inOrder.entrySet().stream()
        .map(each -> each.getKey().label() + "=" + each.getValue())
        .collect(Collectors.joining(" ", "", isOfRelease50 ? " (5.0)" : ""));
  }
}
