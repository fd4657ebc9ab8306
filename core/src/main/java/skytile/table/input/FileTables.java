package skytile.table.input;

import java.lang.foreign.MemorySegment;
import java.util.List;
import skytile.table.FileFormat;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.Table;
import skytile.table.avro.AvroTable;
import skytile.table.fits.FitsFile;
import skytile.table.parquet.ParquetTable;
import skytile.table.text.IpacTable;
import skytile.table.text.VizierText;
import skytile.table.votable.VoTableFile;
import skytile.world.BadInput;

/** Hands a file to the reader of its format. */
final class FileTables {
  private FileTables() {}

  /** Every table in a file that is not gzipped. There is at least one. */
  static List<Table> open(MemorySegment bytes, Mapping mapping, ReadBudget budget) {
    List<Table> tables =
        switch (FileFormat.of(bytes)) {
          case GZIP -> throw new BadInput("the file is gzipped twice; unpack it");
          case ZIP ->
              throw new BadInput("this is a zip archive or a spreadsheet; save the table as CSV");
          case PARQUET -> List.of(ParquetTable.open(bytes, budget));
          case FITS -> FitsFile.tables(bytes, budget);
          case VOTABLE -> VoTableFile.tables(bytes, budget);
          case AVRO -> List.of(new AvroTable(bytes, budget));
          case TEXT ->
              IpacTable.open(bytes)
                  .map(List::of)
                  .orElseGet(() -> VizierText.tables(bytes, mapping, budget));
        };
    BadInput.require(!tables.isEmpty(), "the file holds no table");
    return tables;
  }
}
