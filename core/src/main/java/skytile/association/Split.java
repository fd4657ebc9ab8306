package skytile.association;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skytile.sky.Healpix;
import skytile.sky.Squares;

/**
 * An exposure's detections, dealt out to {@link Piece}s by position. It needs no objects. An
 * owner's tiles are cut into ranges, so that a piece fits in a core's cache, and an earlier
 * exposure that overlaps this one at an edge changes only a few pieces.
 */
public final class Split {
  /**
   * Who owns the sky.
   *
   * @param ownerOfId below {@code owners}, and the same throughout a tile
   */
  public record Tiling(int tileOrder, int owners, LongToIntFunction ownerOfId) {
    /** For each owner, those of the objects that are in its tiles. */
    public List<KnownObjects> byOwner(KnownObjects objects) {
      long[] dealt = new long[objects.size()];
      Arrays.setAll(
          dealt, at -> (long) ownerOfId.applyAsInt(objects.ids()[at]) << Integer.SIZE | at);
      return Arrays.stream(gather(dealt, owners)).map(objects::at).toList();
    }
  }

  private final Association whole;
  private final Tiling tiling;

  /** The first id of each range. */
  private final long[] cuts;

  /** For each owner and then each range, the detections of that piece. */
  private final int[][] members;

  private final boolean[] isOnBorder;

  Split(Association whole, Tiling tiling, int pieceRows) {
    this.whole = whole;
    this.tiling = tiling;
    Detections detections = whole.detections();
    int size = detections.size();
    long ranges = Math.ceilDiv(size, (long) pieceRows * tiling.owners());
    cuts =
        LongStream.range(0, ranges)
            .map(at -> at == 0 ? 0 : detections.ownId((int) (at * size / ranges)))
            .map(id -> Healpix.firstId(tiling.tileOrder(), Healpix.parent(id, tiling.tileOrder())))
            .distinct()
            .toArray();
    isOnBorder = new boolean[size];
    long[][] dealt = new long[Chunks.count(size)][];
    Chunks.forEach(size, (chunk, from, to) -> dealt[chunk] = new Dealer().deal(from, to));
    members = gather(Chunks.join(dealt), tiling.owners() * cuts.length);
  }

  private static int[][] gather(long[] dealt, int pieces) {
    int[] counts = new int[pieces];
    for (long one : dealt) {
      counts[(int) (one >>> Integer.SIZE)]++;
    }
    int[][] members = new int[pieces][];
    Arrays.setAll(members, piece -> new int[counts[piece]]);
    for (int at = dealt.length - 1; at >= 0; at--) {
      int piece = (int) (dealt[at] >>> Integer.SIZE);
      members[piece][--counts[piece]] = (int) dealt[at];
    }
    return members;
  }

  /** How many rows an owner's pieces have. */
  public int rowsOf(int owner) {
    return Arrays.stream(members, owner * cuts.length, (owner + 1) * cuts.length)
        .mapToInt(own -> own.length)
        .sum();
  }

  /** Copies out an owner's pieces, by rising id. None is empty, and it may have none. */
  public List<Piece> piecesOf(int owner) {
    return Chunks.map(
        IntStream.range(owner * cuts.length, (owner + 1) * cuts.length)
            .filter(piece -> members[piece].length > 0)
            .boxed()
            .toList(),
        this::piece);
  }

  private Piece piece(int number) {
    int range = number % cuts.length;
    int[] own = members[number];
    return new Piece(
        cuts[range],
        range + 1 < cuts.length ? cuts[range + 1] : Long.MAX_VALUE,
        whole.detections().columns().at(own),
        Chunks.where(own.length, at -> isOnBorder[own[at]]));
  }

  /** Takes in the answers of all pieces, owner by owner. The seam's later steps do the same. */
  public Seam seam(List<Piece.Measured> answers) {
    int[] border = Chunks.where(isOnBorder.length, at -> isOnBorder[at]);
    return new Seam(
        whole,
        Arrays.stream(members).filter(own -> own.length > 0).toList(),
        whole.pair(border, answers.stream().map(Piece.Measured::lent).toList()),
        answers.stream().map(Piece.Measured::gaps).toList());
  }

  /** Finds the pieces that each detection's square touches. Each chunk of work makes its own. */
  private final class Dealer implements Squares.Visitor {
    private final int gridToTile = Squares.ORDER - tiling.tileOrder();
    private final IntArrayList pieces = new IntArrayList();
    private int reach;
    private long lastTile = -1;
    private int lastPiece;

    /** Each is a piece, and in the low half one of its detections. */
    long[] deal(int from, int to) {
      double radians = whole.scale().radians(Scale.REACH);
      LongArrayList dealt = new LongArrayList(2 * (to - from));
      for (int detection = from; detection < to; detection++) {
        long cell = whole.detections().cell(detection);
        reach = Squares.reach(radians * Squares.cellsPerRadian(cell, radians));
        pieces.clear();
        Squares.around(cell, reach, this);
        isOnBorder[detection] = pieces.size() > 1;
        for (int at = 0; at < pieces.size(); at++) {
          dealt.add((long) pieces.getInt(at) << Integer.SIZE | detection);
        }
      }
      return dealt.toLongArray();
    }

    @Override
    public void square(int face, int x, int y) {
      int lastX = Squares.clip(x + reach) >> gridToTile;
      int lastY = Squares.clip(y + reach) >> gridToTile;
      for (int u = Squares.clip(x - reach) >> gridToTile; u <= lastX; u++) {
        for (int v = Squares.clip(y - reach) >> gridToTile; v <= lastY; v++) {
          int piece = pieceOf(Healpix.cell(tiling.tileOrder(), face, u, v));
          if (!pieces.contains(piece)) {
            pieces.add(piece);
          }
        }
      }
    }

    private int pieceOf(long tile) {
      if (tile != lastTile) {
        long id = Healpix.firstId(tiling.tileOrder(), tile);
        int found = Arrays.binarySearch(cuts, id);
        lastTile = tile;
        lastPiece =
            tiling.ownerOfId().applyAsInt(id) * cuts.length + (found < 0 ? ~found - 1 : found);
      }
      return lastPiece;
    }
  }
}
