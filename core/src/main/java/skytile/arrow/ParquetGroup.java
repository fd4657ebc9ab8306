package skytile.arrow;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.function.Uncheck;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/**
 * A row group of a Parquet file, with one Zstandard page for each column. Parquet's own classes
 * write the headers. Its row writer is not used, because that is several times slower
 * (journal/many-light-curves.md, journal/fast-exports.md).
 */
public final class ParquetGroup {
  private final ByteArrayOutputStream pages;
  private final int level;
  private byte[] packed = {};
  private RowGroup about = new RowGroup();
  private int rows;

  /** It compresses at a level of Zstandard, and appends its bytes to these. */
  public ParquetGroup(int level, ByteArrayOutputStream pages) {
    this.level = level;
    this.pages = pages;
  }

  /** Begins the first group, or the next once the bytes of the last are taken away. */
  public void start(int itsRows) {
    rows = itsRows;
    about = new RowGroup(new ArrayList<>(), 0, rows);
  }

  /** Adds a column whose page has its definition levels, if it is optional, and then its values. */
  public ColumnMetaData addPlain(SchemaElement field, ByteBuffer page) {
    ColumnMetaData column = begin(field, List.of(Encoding.PLAIN, Encoding.RLE));
    writeData(column, Encoding.PLAIN, page);
    return column;
  }

  /** Adds a column whose page has indexes into so many plain values. */
  public ColumnMetaData addIndexed(
      SchemaElement field, int count, ByteBuffer values, ByteBuffer page) {
    ColumnMetaData column =
        begin(field, List.of(Encoding.PLAIN, Encoding.RLE, Encoding.RLE_DICTIONARY));
    column.setDictionary_page_offset(pages.size());
    write(
        column,
        new PageHeader()
            .setType(PageType.DICTIONARY_PAGE)
            .setDictionary_page_header(new DictionaryPageHeader(count, Encoding.PLAIN)),
        values);
    writeData(column, Encoding.RLE_DICTIONARY, page);
    return column;
  }

  /** Its offsets count from the group's start. */
  public RowGroup about() {
    return about.setTotal_compressed_size(pages.size());
  }

  private ColumnMetaData begin(SchemaElement field, List<Encoding> encodings) {
    ColumnMetaData column =
        new ColumnMetaData(
            field.type, encodings, List.of(field.name), CompressionCodec.ZSTD, rows, 0, 0, 0);
    about.addToColumns(new ColumnChunk(0).setMeta_data(column));
    return column;
  }

  private void writeData(ColumnMetaData column, Encoding encoding, ByteBuffer page) {
    column.data_page_offset = pages.size();
    write(
        column,
        new PageHeader()
            .setType(PageType.DATA_PAGE)
            .setData_page_header(new DataPageHeader(rows, encoding, Encoding.RLE, Encoding.RLE)),
        page);
  }

  /** The page is what its array has before its position. */
  private void write(ColumnMetaData column, PageHeader header, ByteBuffer page) {
    int length = page.position();
    if (packed.length < Zstd.compressBound(length)) {
      packed = new byte[(int) Zstd.compressBound(length)];
    }
    int size =
        (int)
            Zstd.compressByteArray(
                packed, 0, packed.length, page.array(), page.arrayOffset(), length, level);
    int start = pages.size();
    header.setUncompressed_page_size(length).setCompressed_page_size(size);
    Uncheck.accept(Util::writePageHeader, header, pages);
    long headerBytes = (long) pages.size() - start;
    pages.write(packed, 0, size);
    column.total_compressed_size += headerBytes + size;
    column.total_uncompressed_size += headerBytes + length;
    about.total_byte_size += headerBytes + length;
  }
}
