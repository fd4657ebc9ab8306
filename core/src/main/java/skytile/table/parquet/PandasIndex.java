package skytile.table.parquet;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;

/** A named index of evenly spaced integers, which pandas keeps only in a Parquet file's notes. */
record PandasIndex(Column column, long start, long step) {
  /** Python writes NaN and Infinity bare, as in a table's attrs. */
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  /** Empty if there is none, or if the file stores it as a column too. */
  static Optional<PandasIndex> of(String note, List<Column> stored, long rows) throws IOException {
    JsonNode index = JSON.readTree(note).path("index_columns").path(0);
    String name = index.path("name").asText("");
    if (!index.path("kind").asText().equals("range")
        || name.isEmpty()
        || stored.stream().anyMatch(column -> column.title().equals(name))) {
      return Optional.empty();
    }
    long start = index.path("start").asLong();
    long step = index.path("step").asLong();
    // A tool that drops rows may keep the note.
    boolean fits =
        step != 0 && Math.max(0, Math.ceilDiv(index.path("stop").asLong() - start, step)) == rows;
    Column column =
        Column.titled(name).with(Aspect.UNSUPPORTED, fits ? null : "a pandas index of other rows");
    return Optional.of(new PandasIndex(column, start, step));
  }

  long at(long row) {
    return start + row * step;
  }
}
