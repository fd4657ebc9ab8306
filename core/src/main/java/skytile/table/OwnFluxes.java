package skytile.table;

import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.Strings;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/** Keeps a flux and its error in one unit, where either is a survey's own column. */
final class OwnFluxes {
  private static final Pattern OF_AN_ERROR =
      Pattern.compile("err(or)?|sig(ma)?|unc(ert(ainty)?)?|std(dev)?|rms|noise|i?var(iance)?");

  private static final Pattern ERROR = Pattern.compile("(.+)err(or)?");

  private static final Pattern JANSKYS =
      Pattern.compile("(?:nano|micro|milli|mu|[num\u00b5\u03bc])?(?:jy|janskys?)");

  private OwnFluxes() {}

  /** An error with no unit is in its flux's, as fluxErr is. */
  static Column withUnitOfItsFlux(Column error, Collection<Column> all) {
    Matcher name = ERROR.matcher(ColumnNames.key(error.name()));
    if (!name.matches() || !unitsOf(error).isEmpty()) {
      return error;
    }
    return all.stream()
        .filter(flux -> ColumnNames.key(flux.name()).equals(name.group(1)))
        .findFirst()
        .map(flux -> error.with(unitsOf(flux)))
        .orElse(error);
  }

  /** Whether it states a unit of flux that is not the alerts'. */
  static boolean isInAnotherUnit(Column column) {
    return anyUnitsOf(column).stream()
        .map(unit -> Units.scale(Field.FLUX, unit.value()))
        .anyMatch(scale -> scale != null && scale != 1);
  }

  /** Throws if a column in another unit has a partner with no unit, which would stay as it is. */
  static void requireUnitOfPartners(Column converted, Collection<Column> own) {
    for (Column other : own) {
      if (anyUnitsOf(other).isEmpty()
          && (mayBeErrorOf(converted, other) || mayBeErrorOf(other, converted))) {
        throw new BadInput(
            "column %s states a unit, but column %s has no unit; name its unit too"
                .formatted(Row.quote(converted.title()), Row.quote(other.title())));
      }
    }
  }

  private static boolean mayBeErrorOf(Column fluxColumn, Column errorColumn) {
    String flux = keyWithoutUnit(fluxColumn);
    String error = keyWithoutUnit(errorColumn);
    return List.of("e" + flux, "d" + flux, flux + "e").contains(error)
        || OF_AN_ERROR
            .matcher(error)
            .results()
            .map(word -> error.substring(0, word.start()) + error.substring(word.end()))
            .anyMatch(
                rest ->
                    rest.matches(Pattern.quote(flux) + "(lo|hi|low|high|sys|stat)?")
                        || (!rest.isEmpty() && rest.equals(flux.replace("flux", ""))));
  }

  private static String keyWithoutUnit(Column column) {
    String key = ColumnNames.key(column.name());
    return unitsInNameOf(column).isEmpty() ? key : JANSKYS.matcher(key).replaceFirst("");
  }

  /** Those in its name count only if it has no others. */
  private static List<Declaration> anyUnitsOf(Column column) {
    return unitsOf(column).isEmpty() ? unitsInNameOf(column) : unitsOf(column);
  }

  private static List<Declaration> unitsInNameOf(Column column) {
    return NameDeclarations.of(Field.FLUX, column.name()).stream()
        .filter(it -> Strings.CI.endsWith(it.value(), "jy"))
        .toList();
  }

  private static List<Declaration> unitsOf(Column column) {
    return column.declarations().stream()
        .filter(it -> it.aspect() == Aspect.UNIT && !it.value().matches("[- ]*"))
        .toList();
  }
}
