package skytile.store.objects;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.save.ledger.Lineage;
import skytile.store.objects.PackedRows.Label;
import skytile.wire.Checksum;
import skytile.wire.Wire;
import skytile.world.Disk;
import skytile.world.Extents;

/**
 * Neighbouring stretches of one shard's table: their blocks, then a footer in the tagged format,
 * and its length (4) and checksum (4). It is never synced, since whatever fails its checksum is
 * remade.
 *
 * <p>A file of <em>patches</em> has the same form, but leaves out the bases. It goes with the file
 * of its name whose bases have the same labels, and is true with any such file.
 */
final class StretchFile implements AutoCloseable {
  /** The file is damaged, or cannot be read now. Either way its rows can be worked out again. */
  static final class Unusable extends RuntimeException {
    Unusable(String why) {
      super(why);
    }
  }

  record Entry(long from, long to, Lineage asOf, Label base, Label patch) {}

  record Footer(int version, int shard, List<Entry> entries) {}

  /** It rises with any change to the layout or to the definition of a row. */
  private static final int VERSION = 3;

  /** Its blocks have no sums, so each long history is walked once more. */
  private static final int VERSION_4_1 = 2;

  private static final Pattern NAME =
      Pattern.compile("objects-(\\d{4})-[0-9a-f]{16}\\.table(\\.patches)?");
  private static final String PATCHES = ".patches";
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;

  final String name;
  private final Disk.Input input;

  StretchFile(Disk disk, String name) {
    this.name = name;
    input = disk.open(name).orElseThrow(() -> new Unusable(name + " is gone"));
  }

  /** Empty for a file of another kind. */
  static OptionalInt shardOf(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches() ? OptionalInt.of(Integer.parseInt(parts.group(1))) : OptionalInt.empty();
  }

  static String nameOf(int shard, long from) {
    return String.format(Locale.ROOT, "objects-%04d-%016x.table", shard, from);
  }

  static String patchesOf(String name) {
    return name + PATCHES;
  }

  static boolean hasPatchesAlone(String name) {
    return name.endsWith(PATCHES);
  }

  /** An open file of the same name stays readable. */
  static void write(Disk disk, String name, int shard, List<Stretch> stretches) {
    try (Disk.Output out = disk.create(name)) {
      List<Entry> entries = new ArrayList<>();
      for (Stretch each : stretches) {
        for (PackedRows block :
            hasPatchesAlone(name) ? List.of(each.patch()) : List.of(each.base(), each.patch())) {
          out.append(block.bytes().read(0, block.label().length()), 0, block.label().length());
        }
        entries.add(
            new Entry(
                each.from(), each.to(), each.asOf(), each.base().label(), each.patch().label()));
      }
      byte[] footer = Wire.encode(Footer.class, new Footer(VERSION, shard, entries));
      ByteBuffer end = ByteBuffer.allocate(footer.length + TRAILER_BYTES).put(footer);
      end.putInt(footer.length).putInt(Checksum.of(footer, 0, footer.length));
      out.append(end.array(), 0, end.capacity());
    }
  }

  long bytes() {
    return input.size();
  }

  List<Stretch> stretches(int shard) {
    List<Stretch> stretches = new ArrayList<>();
    long position = 0;
    for (Entry entry : entries(shard)) {
      PackedRows base = blockAt(position, entry.base());
      PackedRows patch = blockAt(position + entry.base().length(), entry.patch());
      stretches.add(new Stretch(entry.from(), entry.to(), entry.asOf(), base, patch));
      position += (long) entry.base().length() + entry.patch().length();
    }
    return stretches;
  }

  /** The stretches of a file of patches, with the bases of these. */
  List<Stretch> patched(int shard, List<Stretch> whole) {
    List<Entry> entries = entries(shard);
    if (!entries.stream()
        .map(it -> new Stretch.Base(it.from(), it.to(), it.base()))
        .toList()
        .equals(Stretch.basesOf(whole))) {
      throw new Unusable(name + " is of other bases");
    }
    List<Stretch> stretches = new ArrayList<>();
    long position = 0;
    for (Entry entry : entries) {
      PackedRows base = whole.get(stretches.size()).base();
      PackedRows patch = blockAt(position, entry.patch());
      stretches.add(new Stretch(entry.from(), entry.to(), entry.asOf(), base, patch));
      position += entry.patch().length();
    }
    return stretches;
  }

  private List<Entry> entries(int shard) {
    ByteBuffer trailer = ByteBuffer.wrap(read(bytes() - TRAILER_BYTES, TRAILER_BYTES));
    int length = trailer.getInt();
    byte[] padded = read(bytes() - TRAILER_BYTES - length, length);
    if (length == 0 || Checksum.of(padded, 0, length) != trailer.getInt()) {
      throw new Unusable(name + " fails its checksum");
    }
    Footer footer = (Footer) Wire.decode(Footer.class, Arrays.copyOf(padded, length), 0);
    if (footer.version() < VERSION_4_1 || footer.version() > VERSION || footer.shard() != shard) {
      throw new Unusable(name + " is of another release or shard");
    }
    return footer.entries();
  }

  @Override
  public void close() {
    input.close();
  }

  private PackedRows blockAt(long position, Label label) {
    return label.rows() == 0
        ? PackedRows.NONE
        : new PackedRows(label, (offset, length) -> read(position + offset, length));
  }

  private byte[] read(long position, int length) {
    if (position < 0 || length < 0) {
      throw new Unusable(name + " is cut short");
    }
    Extents extent = new Extents(1);
    extent.add(position, length, 0);
    byte[] bytes = new byte[length + Long.BYTES];
    try {
      input.read(extent, bytes);
    } catch (UncheckedIOException e) {
      throw new Unusable(name + " cannot be read: " + e.getMessage());
    }
    return bytes;
  }
}
