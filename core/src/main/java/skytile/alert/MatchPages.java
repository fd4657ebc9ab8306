package skytile.alert;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skytile.alert.MatchedAlert.Match;

/**
 * One alert's matches, which may be a whole watchlist. They are measured once, and then written a
 * page at a time. Safe on any thread.
 */
public final class MatchPages {
  /**
   * Consecutive matches.
   *
   * @param first how many come before them
   * @param namesBefore the length of those ones' names, in UTF-8
   */
  public record Page(List<Match> matches, int first, int namesBefore) {}

  /** A way to write a page. */
  public interface Writer {
    void write(Page page, OutputStream out) throws IOException;
  }

  private record Cut(int first, int end, int namesBefore, int avroBytes) {}

  /** A page ends with the match that brings it to this, in Avro. */
  private static final int PAGE_BYTES = 64 << 10;

  private final Supplier<List<Match>> search;
  private final List<Cut> cuts = new ArrayList<>();
  private final BitSet unnamed = new BitSet(0);
  private final byte[] rows;
  private final int size;
  private final int nameBytes;

  /** A reader may stall for long, so they are found again rather than kept. */
  private volatile WeakReference<List<Match>> found;

  /**
   * The search gives the same matches each time.
   *
   * @param rows those of the catalogues in Avro, or no bytes if the filter names none
   */
  public MatchPages(Supplier<List<Match>> search, byte[] rows) {
    this.rows = rows;
    this.search = search;
    List<Match> all = search.get();
    found = new WeakReference<>(all);
    size = all.size();
    int names = 0;
    for (int end = 0; end < size; ) {
      int first = end;
      int namesBefore = names;
      int avroBytes = 0;
      for (; end < size && avroBytes < PAGE_BYTES; end++) {
        Match match = all.get(end);
        unnamed.set(end, match.name().isEmpty());
        names += match.nameInUtf8().length;
        avroBytes += match.avroBytes();
      }
      cuts.add(new Cut(first, end, namesBefore, avroBytes));
    }
    nameBytes = names;
  }

  public byte[] rows() {
    return rows;
  }

  public int size() {
    return size;
  }

  /** The length of all their names, in UTF-8. */
  public int nameBytes() {
    return nameBytes;
  }

  /** The places of those that have no name. */
  public IntStream unnamed() {
    return unnamed.stream();
  }

  /** One for each page. */
  public List<Section.Ready> sections(Writer writer) {
    return cuts.stream()
        .<Section.Ready>map(
            cut -> new Section.Made(cut.avroBytes, out -> writer.write(page(cut), out)))
        .toList();
  }

  /** The whole array and the rows, as they follow an alert. */
  public List<Section.Ready> asAvro() {
    List<Section.Ready> all =
        new ArrayList<>(sections((page, out) -> MatchedAlert.writeItems(page.matches(), out)));
    if (size > 0) {
      all.addFirst(Section.avroCount(size));
    }
    all.add(Section.avroCount(0));
    all.add(new Section.Bytes(rows));
    return all;
  }

  private Page page(Cut cut) {
    List<Match> all = found.get();
    if (all == null) {
      all = search.get();
      found = new WeakReference<>(all);
    }
    return new Page(all.subList(cut.first, cut.end), cut.first, cut.namesBefore);
  }
}
