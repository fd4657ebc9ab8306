package skytile.save.register;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;
import skytile.wire.Checksum;
import skytile.wire.Envelope;
import skytile.wire.Tag;
import skytile.wire.Wire;
import skytile.world.BadInput;
import skytile.world.Disk;

/**
 * An open file of the register's rows: the length of its index (4 bytes, big-endian), the index in
 * an {@link Envelope}, and then parts. The first has all the rows' heads, and each other one row's
 * details, or no bytes. So listing exposures reads no coverage, and a coverage is read alone.
 *
 * <p>Damage is thrown as {@link Wire.Malformed}, and a failed read as {@code UncheckedIOException}.
 */
final class PageFile implements AutoCloseable {
  /**
   * Finds and checks the parts.
   *
   * @param published how many of the first rows are
   * @param ends of each part, from the start of the first
   * @param needs tags that a reader must not skip. This release knows none
   */
  @Tag("RegisterIndex")
  record Index(
      Lineage before, long[] ids, int published, int[] ends, int[] checksums, List<String> needs) {}

  @Tag("RegisterHeads")
  record Heads(List<DecidedExposure> exposures) {}

  @Tag("RegisterDetails")
  record Details(int[] shifts, byte[] coverage) {
    static final Details NONE = new Details(new int[0], new byte[0]);
  }

  private final Disk.Input file;
  private final Index index;
  private final int partsAt;

  private PageFile(Disk.Input file) {
    this.file = file;
    long room = file.size() - Integer.BYTES;
    int length = room < 0 ? -1 : ByteBuffer.wrap(file.readUnadvised(0, Integer.BYTES)).getInt();
    require(length >= 0 && length <= room, "is cut short");
    partsAt = Integer.BYTES + length;
    index =
        Envelope.decode(Index.class, file.readUnadvised(Integer.BYTES, length), "the register")
            .orElseThrow(() -> new Wire.Malformed("the file fails its checksum"));
    require(partsAt + index.ends()[index.ids().length] == file.size(), "has the wrong length");
    BadInput.require(
        index.needs().isEmpty(),
        "the register needs %s, which this release does not know. Upgrade it."
            .formatted(index.needs()));
  }

  static PageFile open(Disk disk, String name) {
    Disk.Input file = disk.open(name).orElseThrow(() -> new Wire.Malformed("the file is missing"));
    try {
      return new PageFile(file);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  static byte[] encode(Lineage before, List<RegisterRow> rows) {
    List<byte[]> parts = new ArrayList<>();
    parts.add(Wire.encode(Heads.class, new Heads(rows.stream().map(RegisterRow::head).toList())));
    for (RegisterRow row : rows) {
      parts.add(
          row.shifts().length == 0 && row.coverage().isEmpty()
              ? new byte[0]
              : Wire.encode(Details.class, new Details(row.shifts(), row.coverage().bytes())));
    }
    int[] ends = parts.stream().mapToInt(part -> part.length).toArray();
    Arrays.parallelPrefix(ends, Math::addExact);
    byte[] index =
        Envelope.encode(
            new Index(
                before,
                rows.stream().mapToLong(RegisterRow::id).toArray(),
                (int) rows.stream().takeWhile(RegisterRow::isPublished).count(),
                ends,
                parts.stream().mapToInt(part -> Checksum.of(part, 0, part.length)).toArray(),
                List.of()));
    ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + index.length + ends[rows.size()]);
    out.putInt(index.length).put(index);
    parts.forEach(out::put);
    return out.array();
  }

  Lineage before() {
    return index.before();
  }

  List<DecidedExposure> heads() {
    return Wire.decode(Heads.class, parts(0, 1).getFirst()).exposures();
  }

  /** None, if the exposure is not here. */
  Coverage coverage(long id) {
    int row = Arrays.binarySearch(index.ids(), id);
    return row < 0
        ? Coverage.NONE
        : Coverage.ofBytes(details(parts(row + 1, row + 2).getFirst()).coverage());
  }

  List<RegisterRow> rows() {
    List<DecidedExposure> heads = heads();
    List<byte[]> parts = parts(1, index.ends().length);
    return IntStream.range(0, heads.size())
        .mapToObj(
            row -> {
              Details details = details(parts.get(row));
              return new RegisterRow(
                  heads.get(row),
                  row < index.published(),
                  details.shifts(),
                  Coverage.ofBytes(details.coverage()));
            })
        .toList();
  }

  /** Checks every byte, and says how many there are. */
  long verify() {
    checked(0, index.ends().length);
    return file.size();
  }

  private static Details details(byte[] part) {
    return part.length == 0 ? Details.NONE : Wire.decode(Details.class, part);
  }

  private List<byte[]> parts(int from, int to) {
    byte[] bytes = checked(from, to);
    return to - from == 1
        ? List.of(bytes)
        : IntStream.range(from, to)
            .mapToObj(
                at ->
                    Arrays.copyOfRange(bytes, start(at) - start(from), start(at + 1) - start(from)))
            .toList();
  }

  private byte[] checked(int from, int to) {
    byte[] bytes = file.readUnadvised(partsAt + start(from), start(to) - start(from));
    for (int at = from; at < to; at++) {
      int checksum = Checksum.of(bytes, start(at) - start(from), start(at + 1) - start(at));
      require(checksum == index.checksums()[at], "fails its checksum");
    }
    return bytes;
  }

  private int start(int part) {
    return part == 0 ? 0 : index.ends()[part - 1];
  }

  static void require(boolean isWhole, String otherwise) {
    if (!isWhole) {
      throw new Wire.Malformed("the file " + otherwise);
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
