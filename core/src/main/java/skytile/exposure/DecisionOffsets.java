package skytile.exposure;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import skytile.sky.Healpix;
import skytile.wire.Envelope;
import skytile.wire.Wire;

/**
 * A {@link Decision} as the feed sends it, for a reader that has the rows. Each object's id is
 * given by how far it lies from its detection's own cell, along the two axes of HEALPix. That is
 * nothing for a founder, and little more than the noise of two positions for a match.
 *
 * <p>Each offset is zigzag-coded. Its low byte is noise, and is kept as it is. Its high byte is
 * compressed with those of the other rows of its {@link Stripe}.
 */
public final class DecisionOffsets {
  private record CodedDecision(int[] shifts, List<CodedStripe> stripes) {}

  /**
   * Some rows' objects.
   *
   * @param highX for each row, the high byte along x, or else {@link #OWN} or {@link #FAR}
   * @param highY for each row that has offsets
   * @param rest in the order of the rows: the two low bytes, or the whole id of a far object
   */
  private record CodedStripe(byte[] highX, byte[] highY, byte[] rest, byte[] confidences) {}

  /** The object's id is the detection's own cell. */
  private static final int OWN = 255;

  /** The object is over 12 arcsec away, or on another face. */
  private static final int FAR = 254;

  private static final long X_BITS = 0x5555555555555555L;
  private static final int LEVEL = 1;

  private DecisionOffsets() {}

  public static byte[] encode(Exposure rows, Decision decision) {
    return Envelope.encode(
        new CodedDecision(
            decision.shifts(),
            Stripe.of(rows.size()).map(stripe -> encode(rows, decision, stripe)).toList()));
  }

  private static CodedStripe encode(Exposure rows, Decision decision, Stripe stripe) {
    int count = stripe.to() - stripe.from();
    ByteBuffer highX = ByteBuffer.allocate(count);
    ByteBuffer highY = ByteBuffer.allocate(count);
    ByteBuffer rest = ByteBuffer.allocate(count * Long.BYTES);
    for (int row = stripe.from(); row < stripe.to(); row++) {
      long id = decision.objectIds()[row];
      long own = ownCell(rows, row);
      long x = zigzag(Long.compress(id, X_BITS) - Long.compress(own, X_BITS));
      long y = zigzag(Long.compress(id, ~X_BITS) - Long.compress(own, ~X_BITS));
      if (id == own) {
        highX.put((byte) OWN);
      } else if (Math.max(x, y) >>> Byte.SIZE >= FAR) {
        highX.put((byte) FAR);
        rest.putLong(id);
      } else {
        highX.put((byte) (x >>> Byte.SIZE));
        highY.put((byte) (y >>> Byte.SIZE));
        rest.put((byte) x).put((byte) y);
      }
    }
    byte[] confidences = decision.confidences();
    return new CodedStripe(
        Zstd.compress(filled(highX), LEVEL),
        Zstd.compress(filled(highY), LEVEL),
        filled(rest),
        confidences.length == 0
            ? confidences
            : Zstd.compress(Arrays.copyOfRange(confidences, stripe.from(), stripe.to()), LEVEL));
  }

  /** Each row's own cell. That is most of the work of decoding, and needs only the rows. */
  public static long[] ownCells(Exposure rows) {
    long[] cells = new long[rows.size()];
    Stripe.of(rows.size())
        .forEach(
            stripe -> {
              for (int row = stripe.from(); row < stripe.to(); row++) {
                cells[row] = ownCell(rows, row);
              }
            });
    return cells;
  }

  /** Throws {@link Wire.Malformed} if the bytes are damaged, or cannot be of these rows. */
  public static Decision decode(Exposure rows, byte[] bytes) {
    return decode(rows, ownCells(rows), bytes);
  }

  /** The same, with the rows' {@link #ownCells}. */
  public static Decision decode(Exposure rows, long[] ownCells, byte[] bytes) {
    CodedDecision coded =
        Envelope.decode(CodedDecision.class, bytes, "a decision of the feed")
            .filter(it -> it.stripes().size() == Stripe.of(rows.size()).count())
            .orElseThrow(() -> misfit(rows));
    boolean hasConfidences = coded.stripes().stream().anyMatch(it -> it.confidences().length > 0);
    Decision decision =
        new Decision(
            new long[rows.size()], new byte[hasConfidences ? rows.size() : 0], coded.shifts());
    try {
      Stripe.of(rows.size())
          .forEach(
              stripe -> decode(ownCells, coded.stripes().get(stripe.number()), stripe, decision));
    } catch (BufferUnderflowException | ZstdException e) {
      throw misfit(rows);
    }
    return decision;
  }

  private static void decode(long[] ownCells, CodedStripe coded, Stripe stripe, Decision into) {
    int count = stripe.to() - stripe.from();
    ByteBuffer highX = ByteBuffer.wrap(Zstd.decompress(coded.highX(), count));
    ByteBuffer highY = ByteBuffer.wrap(Zstd.decompress(coded.highY(), count));
    ByteBuffer rest = ByteBuffer.wrap(coded.rest());
    for (int row = stripe.from(); row < stripe.to(); row++) {
      int high = Byte.toUnsignedInt(highX.get());
      long own = ownCells[row];
      into.objectIds()[row] =
          switch (high) {
            case OWN -> own;
            case FAR -> rest.getLong();
            default ->
                moved(own, X_BITS, high, rest.get())
                    | moved(own, ~X_BITS, Byte.toUnsignedInt(highY.get()), rest.get());
          };
    }
    if (into.confidences().length > 0) {
      ByteBuffer.wrap(Zstd.decompress(coded.confidences(), count))
          .get(into.confidences(), stripe.from(), count);
    }
  }

  private static long ownCell(Exposure rows, int row) {
    return Healpix.index(Healpix.MAX_ORDER, rows.ra()[row], rows.dec()[row]);
  }

  private static long zigzag(long offset) {
    return (offset << 1) ^ (offset >> (Long.SIZE - 1));
  }

  /** The bits of one axis of a cell, moved by a zigzag-coded offset. */
  private static long moved(long cell, long axis, int high, byte low) {
    int coded = high << Byte.SIZE | Byte.toUnsignedInt(low);
    return Long.expand(Long.compress(cell, axis) + ((coded >>> 1) ^ -(coded & 1)), axis);
  }

  private static byte[] filled(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.position()];
    buffer.get(0, bytes);
    return bytes;
  }

  private static Wire.Malformed misfit(Exposure rows) {
    return new Wire.Malformed("the decision is damaged, or is not of exposure " + rows.id());
  }
}
