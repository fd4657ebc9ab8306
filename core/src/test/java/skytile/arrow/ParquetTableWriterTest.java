package skytile.arrow;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetTableWriterTest {
  @Test
  void theNotesOfManyGroupsWaitInAFileAndAllReachTheFooter(@TempDir Path folder)
      throws IOException {
    int groups = 20_000;
    Schema schema = SchemaBuilder.record("Row").fields().requiredInt("a").endRecord();
    FileChannel spill =
        FileChannel.open(
            folder.resolve("spill"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE);
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    List<Long> starts = new ArrayList<>();
    try (TableWriter table = new ParquetTableWriter(schema, () -> spill)) {
      for (long at = table.header().length; starts.size() < groups; ) {
        starts.add(at);
        at += table.batch(new byte[] {2, 4}, 2).get().length;
      }
      long spilled = spill.size();
      table.end(footer);
      assertThat(spilled).isGreaterThan(footer.size() / 2);
    }

    assertThat(spill.isOpen()).isFalse();
    FileMetaData about = Util.readFileMetaData(new ByteArrayInputStream(footer.toByteArray()));
    assertThat(about.num_rows).isEqualTo(2L * groups);
    assertThat(
            about.row_groups.stream()
                .map(it -> it.columns.getFirst().meta_data.data_page_offset)
                .toList())
        .isEqualTo(starts);
  }
}
