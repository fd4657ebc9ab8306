package skytile.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import skytile.exposure.Column;
import skytile.world.BadInput;

/**
 * Where a table has a survey's own columns.
 *
 * @param found in the order of a row's extras
 * @param columnOfSlot those of the fields, and then the slots that these add
 */
record DeclaredBinding(List<DeclaredColumn> found, int[] columnOfSlot) {
  static DeclaredBinding none(int[] ofFields) {
    return new DeclaredBinding(List.of(), ofFields);
  }

  /**
   * A column is found by its name, or else by another spelling of it, as a field is. One that a
   * field is read from too, such as psfFlux, gives both.
   *
   * @param nesting what the names of columns beside nested positions begin with
   */
  static DeclaredBinding of(Table table, Mapping mapping, int[] ofFields, String nesting) {
    List<Column> declared = mapping.declared();
    if (declared.isEmpty()) {
      return none(ofFields);
    }
    List<Table.Column> all = table.columns();
    List<String> titles = all.stream().map(Table.Column::title).toList();
    Map<String, List<Integer>> byKey =
        IntStream.range(0, all.size())
            .boxed()
            .collect(Collectors.groupingBy(at -> ColumnNames.key(all.get(at).name())));
    boolean converts = !mapping.surveyUnits().isOfRelease50();
    boolean isStrict = converts && mapping.heedsRemarks();
    Map<Integer, Integer> numberAt = new LinkedHashMap<>();
    for (int number : Column.inRowOrder(declared)) {
      Column wanted = declared.get(number);
      int at = find(all, byKey, "", wanted, declared);
      at = at == Row.ABSENT ? find(all, byKey, nesting, wanted, declared) : at;
      Integer rival = at == Row.ABSENT ? null : numberAt.put(at, number);
      if (rival != null) {
        throw new BadInput(
            "the column %s could be %s or %s; spell it as it was declared"
                .formatted(Row.quote(titles.get(at)), declared.get(rival).name(), wanted.name()));
      } else if (at == Row.ABSENT && isStrict) {
        refuseNestedBrackets(all, wanted);
      }
    }
    Map<Integer, Table.Column> sources = new LinkedHashMap<>();
    numberAt.forEach((at, _) -> sources.put(at, OwnFluxes.withUnitOfItsFlux(all.get(at), all)));
    // An export has the saved values, whatever their columns are called.
    if (isStrict && !ColumnNames.isExport(all)) {
      all.stream()
          .filter(OwnFluxes::isInAnotherUnit)
          .forEach(column -> OwnFluxes.requireUnitOfPartners(column, sources.values()));
    }
    IntArrayList slots = new IntArrayList(ofFields);
    List<DeclaredColumn> found = new ArrayList<>();
    numberAt.forEach(
        (at, number) -> {
          Column wanted = declared.get(number);
          Table.Column source = Objects.requireNonNull(sources.get(at));
          int slot = slotOf(at, slots);
          int mask = slotOf(titles.indexOf(source.title() + ".mask"), slots);
          Conversion conversion =
              converts ? Conversion.ofOwn(source, wanted, isStrict) : Conversion.asStored(source);
          if (isStrict && conversion.isScaled()) {
            OwnFluxes.requireUnitOfPartners(source, sources.values());
          }
          found.add(new DeclaredColumn(number, wanted, source.name(), slot, mask, conversion));
        });
    return new DeclaredBinding(found, slots.toIntArray());
  }

  /** A title such as "templateFlux[mag(AB)]" is all name, so its values would be passed over. */
  private static void refuseNestedBrackets(List<Table.Column> all, Column wanted) {
    for (Table.Column column : all) {
      String name = column.name();
      int bracket = StringUtils.indexOfAny(name, '[', '(');
      if (bracket > 0
          && StringUtils.indexOfAny(name.substring(bracket + 1), '[', '(') >= 0
          && ColumnNames.key(name.substring(0, bracket)).equals(ColumnNames.key(wanted.name()))) {
        throw new BadInput(
            "column %s has brackets within its unit, which are not read; write %s[UNIT]"
                .formatted(Row.quote(column.title()), wanted.name()));
      }
    }
  }

  /** For a catalogue, which keeps the columns with these numbers in their own units. */
  static DeclaredBinding at(Table table, int[] kept, int[] ofFields) {
    List<String> titles = table.columns().stream().map(Table.Column::title).toList();
    IntArrayList slots = new IntArrayList(ofFields);
    List<DeclaredColumn> found = new ArrayList<>();
    for (int at : kept) {
      Table.Column source = table.columns().get(at);
      found.add(
          new DeclaredColumn(
              found.size(),
              new Column(source.title(), Column.Type.DOUBLE, false),
              source.title(),
              slotOf(at, slots),
              slotOf(titles.indexOf(source.title() + ".mask"), slots),
              Conversion.asStored(source)));
    }
    return new DeclaredBinding(found, slots.toIntArray());
  }

  /** What is spelt just as another declared column is that one's alone. */
  private static int find(
      List<Table.Column> all,
      Map<String, List<Integer>> byKey,
      String prefix,
      Column wanted,
      List<Column> declared) {
    List<Integer> near =
        byKey.getOrDefault(ColumnNames.key(prefix + wanted.name()), List.of()).stream()
            .filter(
                at ->
                    declared.stream()
                        .filter(other -> !other.equals(wanted))
                        .noneMatch(other -> all.get(at).name().equals(prefix + other.name())))
            .toList();
    int among = ColumnNames.find(near.stream().map(all::get).toList(), prefix + wanted.name());
    return among == Row.ABSENT ? Row.ABSENT : near.get(among);
  }

  static int slotOf(int column, IntArrayList slots) {
    if (!slots.contains(column)) {
      slots.add(column);
    }
    return slots.indexOf(column);
  }
}
