package skytile.publish.chunk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.publish.sheet.Sheet;
import skytile.spool.SpooledBlock;
import skytile.world.Bisection;

/**
 * Finds the spool's blocks by sheet and row, and says when to build one: once reading its rows as
 * they were asked for has cost as much as that would. So a block costs about two readings at most,
 * however many streams come to it, and whenever. Any thread may use it.
 */
final class SheetBlocks {
  /** A history whose neighbours are not wanted costs 7 times as much, and 70 from the disk. */
  private static final int SCATTERED_COST = 16;

  /** That is less for long ones, since finding one costs about as much as so many of its bytes. */
  private static final int SEARCH_BYTES = 128 << 10;

  /** A reading counts for so many of those that will soon do the same. */
  private static final int MOST_FORESEEN = 16;

  /** A row that one filter passes is likely to interest others too. */
  private static final int FILTERS_A_ROW = 4;

  /** About as many as the spool's files can hold. */
  private static final int REMEMBERED_BLOCKS = 8192;

  /**
   * A block that has been built, or will be.
   *
   * @param first the sheet's row at which it begins
   * @param held those from there on that it has, or null for all
   * @param isWanted whether late streams have had to build it before
   */
  record Purchase(
      int first,
      int end,
      @Nullable BitSet held,
      boolean isLive,
      boolean isWanted,
      CompletableFuture<SpooledBlock> block) {
    /** Those of the sheet that it has. */
    IntStream rows() {
      return IntStream.range(first, end).filter(this::has);
    }

    boolean isInFile() {
      return block.state() == CompletableFuture.State.SUCCESS && block.resultNow().isInFile();
    }

    boolean readsDisk() {
      return isInFile() && block.resultNow().isOnlyInFile();
    }

    private boolean has(int row) {
      return held == null || held.get(row - first);
    }

    /** What it has of a range of some rows. */
    private Share share(int[] rows, int from, int to, boolean isNew) {
      int[] indexes = new int[to - from];
      int[] places = new int[to - from];
      int count = 0;
      for (int at = from, place = 0, before = 0; at < to; at++) {
        int row = rows[at] - first;
        place += held == null ? row - before : held.get(before, row).cardinality();
        before = row;
        indexes[count] = at;
        places[count] = place;
        count += has(rows[at]) ? 1 : 0;
      }
      return new Share(this, Arrays.copyOf(indexes, count), Arrays.copyOf(places, count), isNew);
    }

    /** A live stream never waits for one that is behind, which the store serves last. */
    private boolean serves(boolean isForLive) {
      return switch (block.state()) {
        case RUNNING -> isLive || !isForLive;
        case SUCCESS -> !block.resultNow().isGone();
        case FAILED, CANCELLED -> false;
      };
    }
  }

  /**
   * What one block has of a request.
   *
   * @param indexes into the request's rows
   * @param places where those lie in the block
   * @param isNew whether the caller must have it built
   */
  record Share(Purchase of, int[] indexes, int[] places, boolean isNew) {}

  private final Function<KnownSheet, IntPredicate> taken;

  /** The longest unused first. */
  private final SequencedMap<Sheet.Key, List<Account>> accounts =
      new LinkedHashMap<>(16, 0.75f, true);

  private int blocks;

  /** The function gives the rows whose histories live streams will take. */
  SheetBlocks(Function<KnownSheet, IntPredicate> taken) {
    this.taken = taken;
  }

  /**
   * Rows that are in no share are to be read as they are.
   *
   * @param known without it, no block is new
   * @param rows rising
   * @param crowd how many streams wait for a few rows, with this one
   */
  List<Share> plan(
      Sheet.Key sheet, @Nullable KnownSheet known, int[] rows, Timeliness timeliness, int crowd) {
    List<Share> shares = new ArrayList<>();
    int from = 0;
    for (Account account : accountsOf(sheet, known)) {
      int to = Bisection.first(rows.length, at -> rows[at] >= account.end);
      if (to > from) {
        Purchase fresh =
            known == null
                ? null
                : account.charge(Arrays.copyOfRange(rows, from, to), known, timeliness, crowd);
        Purchase block = fresh == null ? account.usable(timeliness) : fresh;
        if (block != null) {
          shares.add(block.share(rows, from, to, fresh != null));
        }
      }
      from = to;
    }
    shares.removeIf(it -> it.indexes.length == 0);
    return shares;
  }

  /** What filters will spend, in rows of a block, if each reads its own of so many rows. */
  static long foreseenCost(KnownSheet known, int passedRows) {
    return (long) FILTERS_A_ROW * costOfLoneRow(known) * passedRows;
  }

  private static int costOfLoneRow(KnownSheet known) {
    return Math.clamp(1 + SEARCH_BYTES / (1 + known.meanCurveBytes()), 1, SCATTERED_COST);
  }

  boolean hasFiled(Sheet.Key sheet) {
    return accountsOf(sheet, null).stream()
        .map(it -> it.usable(Timeliness.BEHIND))
        .anyMatch(it -> it != null && it.isInFile());
  }

  private synchronized List<Account> accountsOf(Sheet.Key sheet, @Nullable KnownSheet known) {
    List<Account> its = accounts.get(sheet);
    if (its == null && known != null) {
      int[] cuts = known.blocks();
      its =
          IntStream.range(1, cuts.length)
              .mapToObj(at -> new Account(cuts[at - 1], cuts[at]))
              .toList();
      accounts.put(sheet, its);
      for (blocks += its.size(); blocks > REMEMBERED_BLOCKS; ) {
        blocks -= accounts.pollFirstEntry().getValue().size();
      }
    }
    return its == null ? List.of() : its;
  }

  /** That of one block. */
  private final class Account {
    final int first;
    final int end;

    /** In rows, since it was last built. */
    private long spent;

    private boolean wasBuiltLate;
    private volatile @Nullable Purchase last;

    Account(int first, int end) {
      this.first = first;
      this.end = end;
    }

    @Nullable Purchase usable(Timeliness timeliness) {
      Purchase block = last;
      return block != null && block.serves(timeliness.isLive()) ? block : null;
    }

    /** Charges for those of these rows that the block lacks, and gives a new one if that is due. */
    synchronized @Nullable Purchase charge(
        int[] rows, KnownSheet known, Timeliness timeliness, int crowd) {
      Purchase old = usable(timeliness);
      if (old != null && old.held == null) {
        return null;
      }
      int[] lacking = old == null ? rows : IntStream.of(rows).filter(it -> !old.has(it)).toArray();
      if (lacking.length == 0) {
        return null;
      }
      int size = end - first;
      int each = costOfLoneRow(known);
      int stretch = lacking[lacking.length - 1] - lacking[0] + each;
      long cost = Math.min(size, Math.min(stretch, each * lacking.length));
      spent += cost * Math.min(crowd, MOST_FORESEEN);
      // Before the block is first built, all the filters that the sift has found are still to come.
      boolean isForeseen =
          timeliness.isLive()
              && last == null
              && known.passingFilters() > 1
              && foreseenCost(known, known.passed().get(first, end).cardinality()) >= size;
      // Their histories would not be kept by object, for the whole streams to find.
      boolean isBulk =
          timeliness == Timeliness.ON_TIME && old == null && ChunkMaker.areDense(rows.length, size);
      if (spent <= size && lacking.length < size && !isForeseen && !isBulk) {
        return null;
      }
      boolean isLate = timeliness != Timeliness.ON_TIME;
      BitSet held = isLate || old != null || rows.length == size ? null : wanted(rows, known);
      last =
          new Purchase(
              first,
              end,
              held,
              timeliness.isLive(),
              isLate && wasBuiltLate,
              new CompletableFuture<>());
      wasBuiltLate |= isLate;
      spent = 0;
      return last;
    }

    /** Null for all. That is several times what the filters want of a crowded exposure. */
    private @Nullable BitSet wanted(int[] asked, KnownSheet known) {
      BitSet wanted = new BitSet();
      IntStream.concat(IntStream.of(asked), IntStream.range(first, end).filter(taken.apply(known)))
          .forEach(row -> wanted.set(row - first));
      return wanted.cardinality() == end - first ? null : wanted;
    }
  }
}
