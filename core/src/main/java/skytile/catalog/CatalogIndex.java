package skytile.catalog;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import skytile.exposure.Column;
import skytile.world.BadInput;

/**
 * The file that names a catalogue's others, and says where each page lies in them and on the sky.
 * Its hash is the catalogue's, so the same table must always give the same bytes.
 *
 * @param files the hashes of those that hold the pages
 */
record CatalogIndex(List<Column> columns, List<String> files, List<Page> pages, BoxTree tiles) {
  /** Some bytes of one of the files, with their CRC-32C. */
  record Page(int file, int offset, int length, int checksum) {}

  private static final String FORMAT = "skytile catalog 1";
  private static final int PAGE_HEAP_BYTES = 40;

  static byte[] encode(
      List<Column> columns, List<String> files, List<Page> pages, List<float[]> boxes) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream out = new DataOutputStream(bytes)) {
      out.writeUTF(FORMAT);
      out.writeUTF(Column.format(columns));
      out.writeInt(files.size());
      for (String file : files) {
        out.writeUTF(file);
      }
      out.writeInt(pages.size());
      for (int number = 0; number < pages.size(); number++) {
        Page page = pages.get(number);
        for (int value : new int[] {page.file, page.offset, page.length, page.checksum}) {
          out.writeInt(value);
        }
        for (float side : boxes.get(number)) {
          out.writeFloat(side);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** The bytes have passed their hash, so they fail only if they are some other file's. */
  static CatalogIndex decode(byte[] bytes) {
    String refusal = "that file is not the index of a catalog that this release can read";
    try (DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes))) {
      BadInput.require(in.readUTF().equals(FORMAT), refusal);
      List<Column> columns = Column.parseAll(in.readUTF());
      List<String> files = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        files.add(in.readUTF());
      }
      int count = in.readInt();
      BadInput.require(count <= bytes.length / (Float.BYTES * BoxTree.BOX_FLOATS), refusal);
      List<Page> pages = new ArrayList<>();
      BoxTree tiles = new BoxTree(count);
      float[] box = new float[BoxTree.BOX_FLOATS];
      while (pages.size() < count) {
        pages.add(new Page(in.readInt(), in.readInt(), in.readInt(), in.readInt()));
        for (int side = 0; side < box.length; side++) {
          box[side] = in.readFloat();
        }
        tiles.add(pages.size() - 1, box);
      }
      tiles.finish();
      return new CatalogIndex(columns, files, pages, tiles);
    } catch (IOException _) {
      throw new BadInput(refusal);
    }
  }

  long pageBytes() {
    return pages.stream().mapToLong(Page::length).sum();
  }

  long memoryBytes() {
    return tiles.memoryBytes() + (long) PAGE_HEAP_BYTES * pages.size();
  }
}
