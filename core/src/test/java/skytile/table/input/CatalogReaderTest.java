package skytile.table.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.table.FitsText.primary;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Column;
import skytile.table.FitsText;
import skytile.table.ReadBudget;
import skytile.table.Table;

/** Catalogues as archives give them are read rightly, and what is left out is named. */
class CatalogReaderTest {
  /** Cells are Longs, Doubles, or "null". */
  private record Read(Map<String, List<Object>> columns, List<Integer> rows, String notes) {}

  @ParameterizedTest
  @ValueSource(
      strings = {"R25_kpc", "r_pc", "size_pix", "A_pixels", "Rsun", "reMpc", "r_lyr", "R [kpc]"})
  void aNamedRadiusThatIsNoAngleIsRefused(String title) {
    assertThatThrownBy(
            () -> read("ra,dec," + title + "\n1,2,3\n", "radius=" + title.split(" ", 2)[0]))
        .hasMessageContaining("not a known unit of radius");
  }

  @ParameterizedTest
  @CsvSource({"R25_amin, 180", "R25arcmin, 180", "R25_asec, 3", "R25, 3"})
  void aRadiusHasTheAngleInItsName(String title, double arcsec) {
    assertThat(read("ra,dec," + title + "\n1,2,3\n", "radius=" + title).columns)
        .containsEntry("radius", List.of(arcsec));
  }

  @ParameterizedTest
  @ValueSource(strings = {"TUNIT3  = 'solRad'", "TUCD3   = 'phys.size.radius'"})
  void aStarsRadiusIsAColumnLikeAnyOther(String card) {
    Read read = read(primary("") + FitsText.table("ra,dec,radius", card, 1, 2, 0.8), "");
    assertThat(read.columns).doesNotContainKey("radius").containsEntry("radius_2", List.of(0.8));
    assertThat(read.notes).contains("no radius on the sky");
  }

  @Test
  void aRadiusThatTextDoubtsMayBePassedOver() {
    String file = "# radius in solar radii\nra,dec,radius\n1,2,0.8\n";
    assertThatThrownBy(() -> read(file, "")).hasMessageContaining("may change the meaning");
    assertThat(read(file, "radius=").columns).containsOnlyKeys("ra", "dec", "radius_2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"in ly", "in lyr", "in kly", "[lightyears]", "(AU)", "[km]", "in Rjup", "in Gpc"})
  void aRadiusThatARemarkCallsALengthIsNotTakenForArcsec(String unit) {
    assertThatThrownBy(() -> read("# radius " + unit + "\nra,dec,radius\n1,2,0.8\n", ""))
        .hasMessageContaining("may change the meaning");
    assertThat(read("# RR Lyr, AU Mic and Ly alpha\nra,dec,radius\n1,2,0.8\n", "").columns)
        .containsEntry("radius", List.of(0.8));
  }

  @Test
  void otherColumnsKeepTheirUnitsAndLeaveTheRadiusAlone() {
    assertThat(read("ra,dec,radius,distMpc,plx[mas],f[uJy]\n1,2,30,1.5,2.5,3.5\n", "").columns)
        .containsEntry("radius", List.of(30.0))
        .containsEntry("f", List.of(3.5));
  }

  @ParameterizedTest
  @CsvSource({
    "845594848269461507, 9594043273402277889",
    "18446744073709551615, 1",
    "5853498713190525697.0, 1.0",
    "5853498713190525697.0000000000, 1",
    "845594848269461507, 1.5",
    "8.4e17, 845594848269461507"
  })
  void noIdIsRounded(String first, String second) {
    String file = "ra,dec,id\n1,2,%s\n3,4,%s\n".formatted(first, second);
    assertThat(read(file, "").columns).doesNotContainKey("id");
    assertThat(read(file, "").notes).contains("Left out id", "lose digits");
    assertThatThrownBy(() -> read(file, "", Optional.of(List.of("id")), false))
        .hasMessageContaining("lose digits");
  }

  @Test
  void realsThatAreSurelyWholeMakeALong() {
    assertThat(read("ra,dec,bits,z,mass\n1,2,4.0,1.0,1e30\n3,4,,0.5,1e31\n", "").columns)
        .containsEntry("bits", List.of(4L, "null"))
        .containsEntry("z", List.of(1.0, 0.5))
        .containsEntry("mass", List.of(1e30, 1e31));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "TNULL3  = ' '", "TNULL3  = '-99'", "TZERO3  = 100"})
  void aBlankIntegerInFitsTextIsNull(String card) {
    String table = FitsText.asciiTable(List.of("ra", "dec", "v"), "I3", 3, card, "  1  2   ");
    assertThat(read(primary("") + table, "").columns).containsEntry("v", List.of("null"));
  }

  @Test
  void everyColumnGetsANameOfItsOwn() {
    String file = "ra,dec,Redshift (z),Redshift,E(B-V),Bmag,BMAG,d (Mpc),v[km/s],v[m/s]\n";
    Read read = read(file + "1,2,3,4,5,6,7,8,9,10\n", "");
    assertThat(read.columns.keySet())
        .containsExactly(
            "ra", "dec", "Redshift__z_", "Redshift", "E_B_V_", "Bmag", "BMAG_2", "d", "v", "v_2");
    assertThat(read.columns.get("BMAG_2")).containsExactly(7L);
    assertThat(read.notes).contains("'BMAG' is called BMAG_2");
    assertThat(
            read(file + "1,2,3,4,5,6,7,8,9,10\n", "", Optional.of(List.of("Redshift (z)")), false)
                .columns)
        .containsEntry("Redshift__z_", List.of(3L));
  }

  @Test
  void rowsThatAreLeftOutKeepTheirNumbers() {
    String file = "name,ra,dec\na,,\nb,1,2\nc,NaN,NaN\nd,,\ne,3,4\n";
    assertThat(read(file, "").rows).containsExactly(1, 4);
    assertThat(read(file, "").notes).contains("3 rows");
    String bad = file + "f,5,\ng,6,7\n";
    assertThatThrownBy(() -> read(bad, "")).hasMessageContaining("--skip-bad-rows");
    assertThat(read(bad, "", Optional.empty(), true).rows).containsExactly(1, 4, 6);
  }

  private static Read read(String file, String columns) {
    return read(file, columns, Optional.empty(), false);
  }

  private static Read read(
      String file, String columns, Optional<List<String>> only, boolean skipsBadRows) {
    var mapping = WatchlistReader.mapping(columns, "");
    MemorySegment bytes = MemorySegment.ofArray(TextPlaces.latin(file));
    Table table = FileTables.open(bytes, mapping, ReadBudget.unlimited()).getFirst();
    CatalogReader reader = new CatalogReader(table, mapping, only, skipsBadRows);
    List<Number[]> rows = new ArrayList<>();
    reader.scan(
        (values, areWhole) -> {
          rows.add(new Number[values.length]);
          for (int at = 0; at < values.length; at++) {
            rows.getLast()[at] =
                areWhole[at] ? (Number) values[at] : (Number) Double.longBitsToDouble(values[at]);
          }
        });
    Map<String, List<Object>> kept = new LinkedHashMap<>();
    for (int each = 0; each < reader.width(); each++) {
      int at = each;
      reader
          .column(at)
          .ifPresent(
              it -> kept.put(it.name(), rows.stream().map(row -> cell(row[at], it)).toList()));
    }
    List<Integer> numbers = new ArrayList<>();
    rows.forEach(_ -> numbers.add(reader.numberInTable(numbers.size())));
    return new Read(kept, numbers, String.join("\n", reader.notes()));
  }

  private static Object cell(Number value, Column column) {
    if (Double.isNaN(value.doubleValue())) {
      return "null";
    }
    return column.type() == Column.Type.LONG ? value : (Object) value.doubleValue();
  }
}
