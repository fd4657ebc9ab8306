package skytile.association;

import static skytile.association.SearchArea.BLOCK_ORDER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongToIntFunction;
import skytile.sky.Healpix;
import skytile.sky.Squares;

/**
 * Some detections of one exposure, with only what it takes to find their {@link Candidates}. So
 * whoever holds a dense field's objects can leave out those that the rule will never read.
 *
 * @param ownIds and {@code xyz} are as in {@link SkyRows}
 */
public record Seekers(long[] ownIds, double[] xyz, double unitArcsec) {
  private static final int GRID_TO_BLOCK = Squares.ORDER - BLOCK_ORDER;

  /**
   * Those of some objects that the rule could read for any of these detections: each one's
   * candidates, and the object with its own id. More objects only push candidates out. So pieces of
   * a field may be thinned one by one, and the decisions are those of the whole field.
   */
  public static KnownObjects thinned(KnownObjects piece, List<Seekers> exposures) {
    Catalog known = new Catalog(piece, exposures.getFirst().scale());
    BitSet read = new BitSet(piece.size());
    for (PairedRows paired : Chunks.map(exposures, one -> one.pairedWith(known))) {
      for (int detection = 0; detection < paired.detections().size(); detection++) {
        paired.markObjects(detection, read);
      }
    }
    return piece.at(read.stream().toArray());
  }

  /** Both rules have the same candidates. */
  private PairedRows pairedWith(Catalog known) {
    Detections rows = new Detections(SkyRows.ofPlaces(ownIds, xyz), scale());
    return PairedRows.of(rows, known, Rule.BY_COUNT);
  }

  /**
   * For each part of the sky, those that reach into it.
   *
   * @param partOf gives an id's part, which is the same throughout a cell of order 13
   */
  public Map<Integer, Seekers> byPart(LongToIntFunction partOf) {
    Map<Integer, IntArrayList> members = new TreeMap<>();
    for (int next = 0; next < ownIds.length; next++) {
      int detection = next;
      forBlocksNear(
          detection,
          id -> {
            var part = members.computeIfAbsent(partOf.applyAsInt(id), _ -> new IntArrayList());
            if (part.isEmpty() || part.topInt() != detection) {
              part.add(detection);
            }
          });
    }
    Map<Integer, Seekers> parts = new TreeMap<>();
    members.forEach((part, some) -> parts.put(part, at(some.toIntArray())));
    return parts;
  }

  /** Shows the first id of each block in which {@link SearchAreas} marks a cell for it. */
  private void forBlocksNear(int detection, LongConsumer action) {
    double radians = scale().radians(Scale.REACH);
    long cell = Healpix.parent(ownIds[detection], Squares.ORDER);
    int reach = Squares.reach(radians * Squares.cellsPerRadian(cell, radians));
    Squares.around(
        cell,
        reach,
        (face, x, y) -> {
          for (int u = blockOf(x - reach); u <= blockOf(x + reach); u++) {
            for (int v = blockOf(y - reach); v <= blockOf(y + reach); v++) {
              action.accept(Healpix.firstId(BLOCK_ORDER, Healpix.cell(BLOCK_ORDER, face, u, v)));
            }
          }
        });
  }

  private static int blockOf(int gridCoordinate) {
    return Squares.clip(gridCoordinate) >> GRID_TO_BLOCK;
  }

  private Seekers at(int[] places) {
    Seekers some = new Seekers(new long[places.length], new double[3 * places.length], unitArcsec);
    for (int at = 0; at < places.length; at++) {
      some.ownIds[at] = ownIds[places[at]];
      System.arraycopy(xyz, 3 * places[at], some.xyz, 3 * at, 3);
    }
    return some;
  }

  private Scale scale() {
    return new Scale(unitArcsec);
  }
}
