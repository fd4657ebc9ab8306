package skytile.table.parquet;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;
import skytile.table.FormatErrors;
import skytile.table.ReadBudget;
import skytile.table.SegmentStream;

/**
 * Hands Parquet's decoders the pages of one column in one row group, one at a time. Each is paid
 * for and checked first, because Parquet's own reader allocates whatever a page declares.
 */
final class ParquetPages implements PageReader {
  /** What a page is charged for starting its decoders, so that a flood of tiny ones is bounded. */
  private static final int START_BYTES = 2048;

  private static final int MAX_HEADER_BYTES = 1 << 20;

  private final ColumnDescriptor column;
  private final ColumnMetaData chunk;
  private final ReadBudget budget;
  private final SegmentStream in;
  private @Nullable DictionaryPage dictionary;
  private @Nullable PageHeader next;

  ParquetPages(MemorySegment file, ColumnDescriptor column, ColumnMetaData chunk, ReadBudget budget)
      throws IOException {
    this.column = column;
    this.chunk = chunk;
    this.budget = budget;
    in = new SegmentStream(file.asSlice(startOf(chunk)));
    next = readHeader();
    if (next.getType() == PageType.DICTIONARY_PAGE) {
      dictionary = dictionary(next);
      next = null;
    }
  }

  static long startOf(ColumnMetaData chunk) {
    long dictionaryStart = chunk.getDictionary_page_offset();
    long start = chunk.getData_page_offset();
    return dictionaryStart > 0 ? Math.min(start, dictionaryStart) : start;
  }

  @Override
  public @Nullable DictionaryPage readDictionaryPage() {
    return dictionary;
  }

  @Override
  public long getTotalValueCount() {
    return chunk.getNum_values();
  }

  @Override
  public DataPage readPage() {
    try {
      while (true) {
        PageHeader header = next == null ? readHeader() : next;
        next = null;
        byte[] packed = readBody(header);
        if (header.getType() == PageType.DATA_PAGE
            && header.getData_page_header().getNum_values() != 0) {
          return version1(header, packed);
        } else if (header.getType() == PageType.DATA_PAGE_V2
            && header.getData_page_header_v2().getNum_values() != 0) {
          return version2(header, packed);
        }
      }
    } catch (IOException e) {
      throw FormatErrors.of("Parquet", e);
    }
  }

  private PageHeader readHeader() throws IOException {
    try {
      // Parquet's own method for this allows any field of a header to ask for 100 MB.
      TIOStreamTransport transport = new TIOStreamTransport(in);
      transport.getConfiguration().setMaxMessageSize(MAX_HEADER_BYTES);
      transport.updateKnownMessageSize(0);
      PageHeader header = new PageHeader();
      long start = in.position();
      header.read(new TCompactProtocol(transport));
      budget.spend(START_BYTES + in.position() - start);
      return header;
    } catch (TException e) {
      throw new IOException("a page's header is damaged: " + e.getMessage(), e);
    }
  }

  private byte[] readBody(PageHeader header) throws IOException {
    budget.spend(Math.max(header.getUncompressed_page_size(), header.getCompressed_page_size()));
    byte[] packed = in.readNBytes(header.getCompressed_page_size());
    if (packed.length != header.getCompressed_page_size()) {
      throw new EOFException();
    }
    CRC32 checksum = new CRC32();
    checksum.update(packed);
    if (header.isSetCrc() && header.getCrc() != (int) checksum.getValue()) {
      throw new IOException("a page fails its checksum");
    }
    return packed;
  }

  private DictionaryPage dictionary(PageHeader header) throws IOException {
    byte[] page =
        ParquetCodecs.unpack(
            chunk.getCodec(), readBody(header), header.getUncompressed_page_size());
    int entries = header.getDictionary_page_header().getNum_values();
    if (entries > page.length) {
      throw new EOFException();
    }
    // An entry of bytes becomes an object.
    budget.spend(
        column.getPrimitiveType().getPrimitiveTypeName().javaType.isPrimitive()
            ? 0
            : 48L * entries);
    return new DictionaryPage(
        BytesInput.from(page), entries, encoding(header.getDictionary_page_header().getEncoding()));
  }

  private DataPage version1(PageHeader header, byte[] packed) throws IOException {
    DataPageHeader data = header.getData_page_header();
    byte[] page =
        ParquetCodecs.unpack(chunk.getCodec(), packed, header.getUncompressed_page_size());
    Encoding levels =
        column.getMaxDefinitionLevel() == 0
            ? Encoding.RLE
            : encoding(data.getDefinition_level_encoding());
    ParquetPageCheck check = check(data.getNum_values());
    check.values(encoding(data.getEncoding()), check.levelsOfVersion1(levels, page));
    return new DataPageV1(
        BytesInput.from(page),
        data.getNum_values(),
        page.length,
        null,
        Encoding.RLE,
        levels,
        encoding(data.getEncoding()));
  }

  private DataPage version2(PageHeader header, byte[] packed) throws IOException {
    DataPageHeaderV2 data = header.getData_page_header_v2();
    int levelsEnd =
        data.getRepetition_levels_byte_length() + data.getDefinition_levels_byte_length();
    if (levelsEnd > packed.length) {
      throw new EOFException();
    }
    byte[] levels = Arrays.copyOfRange(packed, data.getRepetition_levels_byte_length(), levelsEnd);
    byte[] values =
        ParquetCodecs.unpack(
            data.isIs_compressed() ? chunk.getCodec() : CompressionCodec.UNCOMPRESSED,
            Arrays.copyOfRange(packed, levelsEnd, packed.length),
            header.getUncompressed_page_size() - levelsEnd);
    ParquetPageCheck check = check(data.getNum_values());
    check.levels(levels);
    check.values(encoding(data.getEncoding()), ByteBuffer.wrap(values));
    return DataPageV2.uncompressed(
        data.getNum_rows(),
        data.getNum_nulls(),
        data.getNum_values(),
        BytesInput.empty(),
        BytesInput.from(levels),
        encoding(data.getEncoding()),
        BytesInput.from(values),
        null);
  }

  private ParquetPageCheck check(int values) throws IOException {
    if (values < 0 || values > chunk.getNum_values()) {
      throw new IOException("a page declares more values than its column");
    }
    return new ParquetPageCheck(values, column.getMaxDefinitionLevel(), budget);
  }

  private static Encoding encoding(org.apache.parquet.format.Encoding stored) {
    return Encoding.valueOf(stored.name());
  }
}
