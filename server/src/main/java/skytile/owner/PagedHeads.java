package skytile.owner;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.Recipe;
import skytile.heads.HeadPage;

/**
 * The heads of some alerts in the stream's order, as the pages in which their owners sent them. A
 * filter reads single columns, and only the rows that somebody takes are unpacked. Nobody changes
 * it.
 */
public final class PagedHeads {
  private static final int ROW_BYTES = 28;

  /** The most that the ids of withdrawn detections add to an alert: their count, and each. */
  private static final int LIST_BYTES = 5;

  private static final int LISTED_ID_BYTES = 10;

  private final Recipe recipe;
  private final List<HeadPage> pages;
  private final AlertKeys keys;

  // For each row, the index of its page and its place there.
  private final int[] pageOf;
  private final int[] placeOf;

  private PagedHeads(
      Recipe recipe, List<HeadPage> pages, AlertKeys keys, int[] pageOf, int[] placeOf) {
    this.recipe = recipe;
    this.pages = pages;
    this.keys = keys;
    this.pageOf = pageOf;
    this.placeOf = placeOf;
  }

  /** Merges pages that have no alert in common. */
  public static PagedHeads of(Recipe recipe, List<HeadPage> pages) {
    int size = pages.stream().mapToInt(HeadPage::size).sum();
    int[] pageOf = new int[size];
    AlertKeys keys = AlertKeys.merge(pages.stream().map(it -> keysOf(it, recipe)).toList(), pageOf);
    int[] placeOf = new int[size];
    int[] taken = new int[pages.size()];
    for (int row = 0; row < size; row++) {
      placeOf[row] = taken[pageOf[row]]++;
    }
    return new PagedHeads(recipe, pages, keys, pageOf, placeOf);
  }

  private static AlertKeys keysOf(HeadPage page, Recipe recipe) {
    AlertColumns counts = page.columns(EnumSet.of(AlertField.N_HISTORY, AlertField.N_WITHDRAWN));
    long[] entries = counts.longs(AlertField.N_HISTORY);
    long[] withdrawn = counts.longs(AlertField.N_WITHDRAWN);
    int entryBytes = recipe.schema().history().maxBytes();
    int[] curveBytes = new int[page.size()];
    for (int row = 0; row < curveBytes.length; row++) {
      long list = withdrawn[row] == 0 ? 0 : LIST_BYTES + withdrawn[row] * LISTED_ID_BYTES;
      curveBytes[row] = Math.clamp((entries[row] + 1) * entryBytes + list, 0, Integer.MAX_VALUE);
    }
    return new AlertKeys(page.objectIds(), page.alertIds(), curveBytes);
  }

  /** With the lengths of their light curves, which follow from the heads' counts. */
  public AlertKeys keys() {
    return keys;
  }

  public int size() {
    return keys.size();
  }

  public long heapBytes() {
    return pages.stream().mapToLong(HeadPage::heapBytes).sum() + (long) ROW_BYTES * size();
  }

  public long packedBytes() {
    return pages.stream().mapToLong(it -> it.packed().bytes()).sum();
  }

  /** A range of its rows. It keeps all the pages. */
  public PagedHeads between(int from, int to) {
    return to - from == size()
        ? this
        : new PagedHeads(
            recipe,
            pages,
            keys.between(from, to),
            Arrays.copyOfRange(pageOf, from, to),
            Arrays.copyOfRange(placeOf, from, to));
  }

  /** What a filter of these fields reads of a range of rows. */
  public AlertColumns columns(Set<AlertField> fields, int from, int to) {
    PagedHeads some = between(from, to);
    return HeadPage.columns(recipe.schema(), pages, some.pageOf, some.placeOf, fields);
  }

  /** Unpacks these rows, which rise, for sending. */
  public Heads select(int[] rows) {
    int mostBytes = recipe.schema().maxHeadBytes();
    byte[] bytes = ByteArrays.EMPTY_ARRAY;
    int[] ends = new int[rows.length];
    for (int at = 0, end = 0; at < rows.length; at++) {
      if (bytes.length - end < mostBytes) {
        // Heads so far tell how long they are, which declared columns make hard to foresee.
        int rest = at == 0 ? 0 : (rows.length - at) * (end / at * 9 / 8);
        bytes = Arrays.copyOf(bytes, end + rest + mostBytes);
      }
      end = pages.get(pageOf[rows[at]]).unpack(placeOf[rows[at]], bytes, end);
      ends[at] = end;
    }
    return new Heads(keys.select(rows), recipe, bytes, ends);
  }

  public Heads all() {
    return select(IntStream.range(0, size()).toArray());
  }
}
