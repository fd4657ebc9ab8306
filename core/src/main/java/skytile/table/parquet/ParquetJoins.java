package skytile.table.parquet;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import skytile.world.BadInput;

/** Finds Parquet files that were joined with cat: the last one's footer reads the first's rows. */
final class ParquetJoins {
  /** PAR1PAR1, the end of one file and the start of the next. */
  private static final long SEAM = 0x3152_4150_3152_4150L;

  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private ParquetJoins() {}

  static void refuse(MemorySegment bytes, List<RowGroup> rowGroups) {
    long dataEnd =
        rowGroups.stream()
            .flatMap(group -> group.getColumns().stream())
            .map(ColumnChunk::getMeta_data)
            .filter(Objects::nonNull)
            .mapToLong(ParquetJoins::endOf)
            .reduce(0, Math::max);
    // The earlier files are no longer than what the footer leaves unaccounted for.
    long last = bytes.byteSize() - Math.max(dataEnd, Long.BYTES);
    for (long at = Long.BYTES; at <= last; at++) {
      if (bytes.get(ValueLayout.JAVA_BYTE, at) == 'P' && isSeam(bytes, at)) {
        throw new BadInput("this is several Parquet files joined into one; send them apart");
      }
    }
  }

  private static boolean isSeam(MemorySegment bytes, long at) {
    int footerBytes = bytes.get(ParquetTable.LENGTH, at - Integer.BYTES);
    return bytes.get(WORD, at) == SEAM && footerBytes > 0 && footerBytes < at;
  }

  private static long endOf(ColumnMetaData chunk) {
    return ParquetPages.startOf(chunk) + chunk.getTotal_compressed_size();
  }
}
