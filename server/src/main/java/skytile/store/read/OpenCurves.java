package skytile.store.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.exposure.ExtraCells;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.PagedCurve;
import skytile.store.layer.Fetch;
import skytile.store.layer.Layer;
import skytile.store.layer.Tally;
import skytile.wire.ByteSink;
import skytile.world.Invariants;

/**
 * One thread's reading of {@link FoundCurves}, in constant memory. It fetches a window of pieces at
 * a time, from the one that is needed onwards, so curves are best taken in their order. An index
 * counts the curves that were opened.
 */
public final class OpenCurves implements CurveSource, AutoCloseable {
  /** What is read of an object: some of its places, and of those what follows an exposure. */
  record Part(int object, long after, int firstPlace, int endPlace) {}

  /** A longer light curve, of some 50,000 detections, is read in pages to build an alert. */
  public static final int HELD_CURVE_BYTES = 2 << 20;

  /** As Avro records and unpacked extras. Their stored form then fits the {@link Scratch}. */
  private static final int WINDOW_BYTES = 320 << 10;

  private final FoundCurves found;
  private final List<Part> parts;
  private final ExtrasWanted extras;
  private final Scratch scratch = Scratch.take();
  private boolean isClosed;

  /** How many places the parts before each one have, by which the window counts. */
  private final int[] placesBefore;

  /** At least each part's length. */
  private final long[] partBytes;

  /** Each is 0 until it has been worked out. */
  private final long[] heldBytes;

  private List<Layer.Piece> window = List.of();
  private int windowStart;

  OpenCurves(FoundCurves found, List<Part> parts, ExtrasWanted extras) {
    this.found = found;
    this.parts = parts;
    this.extras = extras;
    placesBefore = new int[parts.size() + 1];
    partBytes = new long[parts.size()];
    heldBytes = new long[parts.size()];
    for (int at = 0; at < parts.size(); at++) {
      placesBefore[at + 1] = placesBefore[at] + parts.get(at).endPlace - parts.get(at).firstPlace;
      partBytes[at] = recordBytes(parts.get(at));
    }
  }

  @Override
  public int recordBytes() {
    long all = 0;
    for (long bytes : partBytes) {
      all += bytes > HELD_CURVE_BYTES ? 0 : bytes;
    }
    return Math.toIntExact(all);
  }

  /** About the length of the longest that {@link #read} gives in pages, or 0 if there is none. */
  public long longestPagedBytes() {
    long longest = 0;
    for (int index = 0; index < parts.size(); index++) {
      longest = Math.max(longest, heldBytes(index));
    }
    return longest > HELD_CURVE_BYTES ? longest : 0;
  }

  private long recordBytes(Part part) {
    long bytes = 0;
    for (int place = part.firstPlace; place < part.endPlace; place++) {
      bytes += found.place(place).recordBytes();
    }
    return bytes;
  }

  /** It adds only the tail that was opened. One that is too long gives the whole curve in pages. */
  @Override
  public Optional<PagedCurve> read(int index, Curve into) {
    Part part = parts.get(index);
    if (heldBytes(index) > HELD_CURVE_BYTES) {
      return Optional.of(found.inPages(part.object, extras));
    }
    for (int place = part.firstPlace; place < part.endPlace; place++) {
      piece(index, place).appendTo(into, part.after, scratch.decoder);
    }
    return Optional.empty();
  }

  /** What reading a curve takes. Its extras count only where they could make it too long. */
  private long heldBytes(int index) {
    if (heldBytes[index] > 0) {
      return heldBytes[index];
    }
    Part part = parts.get(index);
    long bytes = partBytes[index];
    long mostExtras = bytes / DetectionCodec.MIN_BYTES * ExtraCells.MAX_ROW_BYTES;
    if (bytes <= HELD_CURVE_BYTES && bytes + mostExtras > HELD_CURVE_BYTES) {
      Fetch neverRead = new Fetch();
      for (int place = part.firstPlace; place < part.endPlace; place++) {
        bytes += found.place(place).ask(neverRead, extras).extraBytes();
      }
    }
    heldBytes[index] = bytes;
    return bytes;
  }

  /** Writes a curve up to an exposure, as Avro records of the core columns. */
  public void write(int index, long through, ByteSink out) {
    write(index, through, DetectionLayout.CORE, out);
  }

  /** The same with declared columns that were asked for, those of histories first. */
  @Override
  public void write(int index, long through, DetectionLayout layout, ByteSink out) {
    Part part = parts.get(index);
    for (int place = part.firstPlace, end = end(part, through); place < end; place++) {
      piece(index, place).write(part.after, found.within(through), layout, scratch.decoder, out);
    }
  }

  /** The length of what {@link #write} writes. */
  public long bytes(int index, long through) {
    return count(index, through).bytes;
  }

  Tally count(int index, long through) {
    Part part = parts.get(index);
    Tally tally = new Tally();
    for (int place = part.firstPlace, end = end(part, through); place < end; place++) {
      if (!found.place(place).count(part.after, found.within(through), tally)) {
        piece(index, place)
            .write(part.after, found.within(through), DetectionLayout.CORE, scratch.decoder, tally);
      }
    }
    return tally;
  }

  /** Where the places end that may have something up to an exposure. */
  private int end(Part part, long through) {
    for (int place = part.firstPlace; place < part.endPlace; place++) {
      long lastId = found.place(place).lastId();
      if (lastId >= Ids.lastOf(through) && lastId != Layer.UNKNOWN_ID) {
        return place + 1;
      }
    }
    return part.endPlace;
  }

  private Layer.Piece piece(int index, int place) {
    int number = placesBefore[index] + place - parts.get(index).firstPlace;
    if (number < windowStart || number >= windowStart + window.size()) {
      window = List.of(); // for the case that the read fails
      window = fetchFrom(index, place);
      windowStart = number;
    }
    return window.get(number - windowStart);
  }

  private List<Layer.Piece> fetchFrom(int index, int firstPlace) {
    Invariants.check(!isClosed, "light curves are read while they are open");
    int left = placesBefore[parts.size()] - placesBefore[index];
    List<Layer.Piece> pieces = new ArrayList<>(Math.min(left, WINDOW_BYTES >> 7));
    Fetch fetch = new Fetch();
    long bytes = 0;
    for (int at = index; at < parts.size() && bytes < WINDOW_BYTES; at++) {
      Part part = parts.get(at);
      int place = at == index ? firstPlace : part.firstPlace;
      for (; place < part.endPlace && bytes < WINDOW_BYTES; place++) {
        Layer.Piece piece = found.place(place).ask(fetch, extras);
        bytes += found.place(place).recordBytes() + piece.extraBytes();
        pieces.add(piece);
      }
    }
    fetch.read(scratch.bytes);
    return pieces;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      window = List.of();
      scratch.close();
    }
  }
}
