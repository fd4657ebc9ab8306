package skytile.exposure;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import skytile.sky.Healpix;
import skytile.wire.Envelope;
import skytile.wire.Wire;
import skytile.world.BadInput;

/**
 * An exposure's rows, or its decision, as the bytes that are stored and sent: an {@link Envelope}
 * around tagged, packed columns. Every bit comes back. Rows of one chip lie together, on the sky as
 * in the file, so they differ only in their low bits.
 *
 * <p>Decoding throws {@link Wire.Malformed} for damaged bytes, and {@link BadInput} for a needed
 * column that this release does not know.
 */
public final class ExposureFile {
  private record PackedRows(
      long id, double mjd, Band band, int rows, List<PackedColumn> columns, byte[] coverage) {}

  private record PackedDecision(int rows, int[] shifts, List<PackedColumn> columns) {}

  /** The little of each that the register keeps. Reading these unpacks no column. */
  private record CoverageOnly(byte[] coverage) {}

  private record ShiftsOnly(int[] shifts) {}

  /**
   * A bit for each chip. It is listed with the columns, so that a release that does not know it
   * refuses the file, and a file without it keeps its bytes, and so its name.
   */
  private static final String MISSING_CHIPS = "missingChips";

  /** All of a survey's own columns, and likewise only if some row has a value in one. */
  private static final String EXTRAS = "extras";

  private static final long X_BITS = Healpix.cell(Healpix.MAX_ORDER, 0, -1 >>> 3, 0);

  private ExposureFile() {}

  public static byte[] encode(Exposure exposure) {
    int rows = exposure.size();
    List<PackedColumn> columns =
        new ArrayList<>(
            List.of(
                PackedColumn.of(
                    "key",
                    rows,
                    (first, block, count) -> {
                      for (int i = 0; i < count; i++) {
                        block[i] = (long) exposure.keys()[first + i] - (first + i);
                      }
                    }), // sources count up
                PackedColumn.of(
                    "ra",
                    rows,
                    (first, block, count) -> {
                      for (int i = 0; i < count; i++) {
                        block[i] = doubleToRawLongBits(exposure.ra()[first + i]);
                      }
                    }),
                PackedColumn.of(
                    "dec",
                    rows,
                    (first, block, count) -> {
                      for (int i = 0; i < count; i++) {
                        block[i] = doubleToRawLongBits(exposure.dec()[first + i]);
                      }
                    }),
                PackedColumn.of(
                    "flux",
                    rows,
                    (first, block, count) -> {
                      for (int i = 0; i < count; i++) {
                        block[i] = signLast(exposure.flux()[first + i]);
                      }
                    }),
                PackedColumn.of(
                    "fluxErr",
                    rows,
                    (first, block, count) -> {
                      for (int i = 0; i < count; i++) {
                        block[i] = Float.floatToRawIntBits(exposure.fluxErr()[first + i]);
                      }
                    }),
                PackedColumn.of(
                    "flags",
                    rows,
                    (first, block, count) -> {
                      for (int i = 0; i < count; i++) {
                        block[i] = exposure.flags()[first + i];
                      }
                    })));
    if (!exposure.extras().isEmpty()) {
      columns.add(PackedColumn.of(EXTRAS, rows, exposure.extras()));
    }
    if (!exposure.missingChips().isEmpty()) {
      byte[] chips = Chips.setOf(exposure.missingChips()).toByteArray();
      columns.add(new PackedColumn(MISSING_CHIPS, true, List.of(chips)));
    }
    return Envelope.encode(
        new PackedRows(
            exposure.id(),
            exposure.mjd(),
            exposure.band(),
            rows,
            columns,
            exposure.coverage().bytes()));
  }

  public static Exposure decodeRows(byte[] bytes) {
    PackedRows file = open(PackedRows.class, bytes);
    Columns columns =
        Columns.of(
            file.rows(),
            file.columns(),
            Set.of("key", "ra", "dec", "flux", "fluxErr", "flags", EXTRAS, MISSING_CHIPS));
    Exposure out = Exposure.blank(file.id(), file.mjd(), file.band(), file.rows());
    columns.read(
        "key",
        (first, block, count) -> {
          for (int i = 0; i < count; i++) {
            out.keys()[first + i] = (int) block[i] + first + i;
          }
        });
    columns.read(
        "ra",
        (first, block, count) -> {
          for (int i = 0; i < count; i++) {
            out.ra()[first + i] = longBitsToDouble(block[i]);
          }
        });
    columns.read(
        "dec",
        (first, block, count) -> {
          for (int i = 0; i < count; i++) {
            out.dec()[first + i] = longBitsToDouble(block[i]);
          }
        });
    columns.read(
        "flux",
        (first, block, count) -> {
          for (int i = 0; i < count; i++) {
            out.flux()[first + i] = signFirst(block[i]);
          }
        });
    columns.read(
        "fluxErr",
        (first, block, count) -> {
          for (int i = 0; i < count; i++) {
            out.fluxErr()[first + i] = Float.intBitsToFloat((int) block[i]);
          }
        });
    columns.read(
        "flags",
        (first, block, count) -> {
          for (int i = 0; i < count; i++) {
            out.flags()[first + i] = (int) block[i];
          }
        });
    BitSet missing = BitSet.valueOf(columns.whole(MISSING_CHIPS));
    PackedColumn extras = columns.byTag().get(EXTRAS);
    return out.with(extras == null ? Extras.NONE : extras.unpackExtras(file.rows()))
        .with(Coverage.ofBytes(file.coverage()))
        .withMissing(missing.stream().boxed().toList());
  }

  /** An object id is split into its two axes, since neighbours may differ in its highest bits. */
  public static byte[] encode(Decision decision) {
    long[] ids = decision.objectIds();
    List<PackedColumn> columns = new ArrayList<>();
    columns.add(
        PackedColumn.of(
            "objectX",
            ids.length,
            (first, block, count) -> {
              for (int i = 0; i < count; i++) {
                block[i] = Long.compress(ids[first + i], X_BITS);
              }
            }));
    columns.add(
        PackedColumn.of(
            "objectY",
            ids.length,
            (first, block, count) -> {
              for (int i = 0; i < count; i++) {
                block[i] = Long.compress(ids[first + i], ~X_BITS);
              }
            }));
    if (decision.confidences().length > 0) {
      columns.add(
          PackedColumn.of(
              "confidence",
              ids.length,
              (first, block, count) -> {
                for (int i = 0; i < count; i++) {
                  block[i] = Byte.toUnsignedInt(decision.confidences()[first + i]);
                }
              }));
    }
    return Envelope.encode(new PackedDecision(ids.length, decision.shifts(), columns));
  }

  public static Decision decodeDecision(byte[] bytes) {
    PackedDecision file = open(PackedDecision.class, bytes);
    Columns columns =
        Columns.of(file.rows(), file.columns(), Set.of("objectX", "objectY", "confidence"));
    long[] ids = new long[file.rows()];
    columns.read(
        "objectX",
        (first, block, count) -> {
          for (int i = 0; i < count; i++) {
            ids[first + i] = Long.expand(block[i], X_BITS);
          }
        });
    columns.read(
        "objectY",
        (first, block, count) -> {
          for (int i = 0; i < count; i++) {
            ids[first + i] |= Long.expand(block[i], ~X_BITS);
          }
        });
    byte[] confidences = new byte[columns.byTag().containsKey("confidence") ? file.rows() : 0];
    if (confidences.length > 0) {
      columns.read(
          "confidence",
          (first, block, count) -> {
            for (int i = 0; i < count; i++) {
              confidences[first + i] = (byte) block[i];
            }
          });
    }
    return new Decision(ids, confidences, file.shifts());
  }

  public static Coverage coverageOf(byte[] rows) {
    return Coverage.ofBytes(open(CoverageOnly.class, rows).coverage());
  }

  public static int[] shiftsOf(byte[] decision) {
    return open(ShiftsOnly.class, decision).shifts();
  }

  /** With the sign as the lowest bit, fluxes of both signs cost one bit more, and not all 32. */
  private static long signLast(float value) {
    return Integer.toUnsignedLong(Integer.rotateLeft(Float.floatToRawIntBits(value), 1));
  }

  private static float signFirst(long bits) {
    return Float.intBitsToFloat(Integer.rotateRight((int) bits, 1));
  }

  private static <T> T open(Class<T> type, byte[] bytes) {
    return Envelope.decode(type, bytes, "an exposure file")
        .orElseThrow(() -> new Wire.Malformed("an exposure file fails its checksum"));
  }

  private record Columns(int rows, Map<String, PackedColumn> byTag) {
    static Columns of(int rows, List<PackedColumn> columns, Set<String> known) {
      if (rows < 0 || rows > Exposure.MAX_DETECTIONS) {
        throw new Wire.Malformed("an exposure file says that it has " + rows + " rows");
      }
      for (PackedColumn column : columns) {
        if (column.needed() && !known.contains(column.tag())) {
          throw new BadInput(
              "an exposure file needs the column '%s', which this release does not know. Upgrade it."
                  .formatted(column.tag()));
        }
      }
      return new Columns(rows, columns.stream().collect(toMap(PackedColumn::tag, one -> one)));
    }

    /** The bytes of one that is not by rows, or none if it is absent. */
    byte[] whole(String tag) {
      PackedColumn column = byTag.get(tag);
      return column == null ? new byte[0] : column.stripes().getFirst();
    }

    void read(String tag, PackedColumn.Mover setter) {
      PackedColumn column = byTag.get(tag);
      if (column == null) {
        throw new Wire.Malformed("an exposure file lacks the column " + tag);
      }
      column.unpack(rows, setter);
    }
  }
}
