package skytile.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ColumnNamesTest {
  private static final List<String> EXPORTED =
      List.of(
          "objectId detectionId exposureId chip source mjd band ra dec flux fluxErr flags withdrawn"
              .split(" "));

  @Test
  void noDeclaredColumnOfAnExportIsTakenForAField() {
    for (Field field : Field.OF_FILE) {
      for (String declared : field.aliasKeys()) {
        var columns =
            Stream.concat(EXPORTED.stream(), Stream.of(declared))
                .map(Table.Column::titled)
                .toList();

        assertThat(ColumnNames.find(columns, field))
            .as(declared)
            .isEqualTo(EXPORTED.indexOf(field.label()));
      }
    }
  }
}
