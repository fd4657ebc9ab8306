package skytile.catalog;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.exposure.Column;
import skytile.sky.Healpix;
import skytile.sky.RadixSort;
import skytile.table.input.CatalogReader;
import skytile.wire.Checksum;
import skytile.world.BadInput;
import skytile.world.Bisection;

/**
 * Sorts a table's rows by their cells, and cuts them into a catalogue's files. The rows wait in a
 * temporary file, and sorting takes about 40 bytes of heap for each.
 */
public final class CatalogWriter {
  public static final int MAX_ROWS = 200_000_000;

  /** A tile is halved until it has no more rows than this, unless that makes too many pages. */
  private static final int PAGE_ROWS = 512;

  private static final int FULL_PAGES = 1 << 15;
  private static final int FILE_BYTES = 4 << 20;

  private final CatalogReader table;
  private final BiConsumer<String, byte[]> taker;
  private final LongArrayList cells = new LongArrayList();

  /** For each column, the rows that wait as longs. Only the last row settles a column's type. */
  private final List<BitSet> wholes;

  private final List<String> files = new ArrayList<>();
  private final List<CatalogIndex.Page> pages = new ArrayList<>();
  private final List<float[]> boxes = new ArrayList<>();
  private final ByteArrayOutputStream file = new ByteArrayOutputStream();

  private CatalogWriter(CatalogReader table, BiConsumer<String, byte[]> taker) {
    this.table = table;
    this.taker = taker;
    wholes = Stream.generate(BitSet::new).limit(table.width()).toList();
  }

  /**
   * Gives the catalogue's hash. The taker gets no file until every row has been checked.
   *
   * @param taker gets each file's hash and bytes, and the index last
   */
  public static String write(CatalogReader table, BiConsumer<String, byte[]> taker) {
    try (FileChannel spill =
            FileChannel.open(
                Files.createTempFile("skytile-", ".rows"), READ, WRITE, DELETE_ON_CLOSE);
        Arena arena = Arena.ofConfined()) {
      CatalogWriter writer = new CatalogWriter(table, taker);
      writer.spill(new BufferedOutputStream(Channels.newOutputStream(spill), 1 << 20));
      return writer.new Sorted(spill.map(FileChannel.MapMode.READ_ONLY, 0, spill.size(), arena))
          .write();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void spill(OutputStream out) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * table.width());
    table.scan(
        (values, areWhole) -> {
          if (cells.size() == MAX_ROWS) {
            throw new BadInput.TooLarge("a catalog may have up to " + MAX_ROWS + " rows");
          }
          bytes.clear();
          for (int column = 0; column < values.length; column++) {
            bytes.putLong(values[column]);
            if (areWhole[column]) {
              wholes.get(column).set(cells.size());
            }
          }
          cells.add(
              Healpix.index(
                  Healpix.MAX_ORDER,
                  Double.longBitsToDouble(values[CatalogLabel.RA]),
                  Double.longBitsToDouble(values[CatalogLabel.DEC])));
          try {
            out.write(bytes.array());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    out.flush();
    BadInput.require(!cells.isEmpty(), "the table has no rows");
  }

  private final class Sorted {
    private final MemorySegment spilt;
    private final int[] kept =
        IntStream.range(0, table.width()).filter(at -> table.column(at).isPresent()).toArray();
    private final List<Column> columns =
        IntStream.of(kept).mapToObj(at -> table.column(at).orElseThrow()).toList();
    private final int pageRows = Math.max(PAGE_ROWS, cells.size() / FULL_PAGES);
    private final int[] order;

    Sorted(MemorySegment spilt) {
      this.spilt = spilt;
      cells.trim();
      order = RadixSort.order(cells.elements());
    }

    String write() {
      cut(0, order.length);
      endFile();
      return give(CatalogIndex.encode(columns, files, pages, boxes));
    }

    /** Halves the smallest tile that holds these rows, or the rows if they share one cell. */
    private void cut(int from, int to) {
      if (to - from <= pageRows) {
        addPage(from, to);
        return;
      }
      long parting = Long.highestOneBit(cellAt(from) ^ cellAt(to - 1));
      int lower =
          parting == 0
              ? (to - from) / 2
              : Bisection.first(to - from, at -> (cellAt(from + at) & parting) != 0);
      // Slivers beside a dense clump would add pages without bound.
      int middle = from + Math.clamp(lower, pageRows / 4, to - from - pageRows / 4);
      cut(from, middle);
      cut(middle, to);
    }

    private long cellAt(int place) {
      return cells.getLong(order[place]);
    }

    private void addPage(int from, int to) {
      ByteBuffer page = ByteBuffer.allocate((to - from) * CatalogPage.rowBytes(kept.length));
      for (int place = from; place < to; place++) {
        int row = order[place];
        long length = (long) Long.BYTES * table.width();
        ByteBuffer values = spilt.asSlice(row * length, length).asByteBuffer();
        page.putInt(table.numberInTable(row));
        for (int at = 0; at < kept.length; at++) {
          long bits = values.getLong(Long.BYTES * kept[at]);
          page.putLong(stored(bits, wholes.get(kept[at]).get(row), columns.get(at)));
        }
      }
      byte[] bytes = page.array();
      if (file.size() > 0 && file.size() + bytes.length > FILE_BYTES) {
        endFile();
      }
      int checksum = Checksum.of(bytes, 0, bytes.length);
      boxes.add(new CatalogPage(pages.size(), bytes, columns).box());
      pages.add(new CatalogIndex.Page(files.size(), file.size(), bytes.length, checksum));
      file.writeBytes(bytes);
    }
  }

  /** In a column of whole numbers, all that is not one is a null. */
  private static long stored(long bits, boolean isWhole, Column column) {
    if (column.type() == Column.Type.LONG) {
      return isWhole ? bits : Long.MIN_VALUE;
    }
    return isWhole ? Double.doubleToLongBits((double) bits) : bits;
  }

  private void endFile() {
    files.add(give(file.toByteArray()));
    file.reset();
  }

  private String give(byte[] bytes) {
    String hash = CatalogShelf.hashOf(bytes);
    taker.accept(hash, bytes);
    return hash;
  }
}
