package skytile.table.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PandasIndexTest {
  @Test
  void aNoteMayHoldNumbersThatOnlyPythonWrites() throws IOException {
    String note =
        """
        {"index_columns": [{"kind": "range", "name": "source", "start": 5, "stop": 7, "step": 1}],
         "attributes": {"seeing": NaN, "best": Infinity, "worst": -Infinity}}
        """;
    assertThat(PandasIndex.of(note, List.of(), 2).map(index -> index.at(1))).hasValue(6L);
  }
}
