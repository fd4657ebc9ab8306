package skytile.save.chips;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.exposure.Assembly;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.GivenCoverage;
import skytile.exposure.Ids;
import skytile.world.BadInput;

/**
 * Finds the exposure that a receipt names in chips that were sent again. The receipt has only a
 * hash of the content, which covers the chips that were missing and the outlines that counted. So
 * each way in which these chips may have been saved is tried, and only the hash can accept one.
 */
final class ContentSearch implements DueChips {
  private final ContentHash content;
  private final List<Gathering.Batch> ways;
  private final List<BitSet> cameras;
  private final boolean isLast;
  private Gathering.Batch taken;
  private boolean isCoverageLeftOut;

  /**
   * Prepares a search.
   *
   * @param ways the likeliest first, each with only the missing chips that its senders stated
   * @param isLast whether the first is given if none matches, for the ledger to refuse
   */
  ContentSearch(
      ContentHash content, List<Gathering.Batch> ways, List<BitSet> cameras, boolean isLast) {
    this.content = content;
    this.ways = ways;
    this.cameras = cameras;
    this.isLast = isLast;
    taken = ways.getFirst();
  }

  @Override
  public Optional<Exposure> assemble(int maxRows) {
    for (Gathering.Batch way : ways) {
      try {
        Optional<Exposure> found = findIn(way, maxRows);
        if (found.isPresent()) {
          taken = way;
          isCoverageLeftOut =
              found.get().coverage().isEmpty() && !join(way, maxRows).coverage().isEmpty();
          return found;
        }
      } catch (BadInput fault) {
        // Under the wrong units, rows may pile up.
        if (ways.size() == 1) {
          throw fault;
        }
      }
    }
    return Optional.of(taken).filter(_ -> isLast).map(it -> join(it, maxRows));
  }

  @Override
  public List<ChipRows> chips() {
    return taken.chips();
  }

  @Override
  public GivenCoverage coverage() {
    return isCoverageLeftOut ? GivenCoverage.NONE : taken.coverage();
  }

  private Optional<Exposure> findIn(Gathering.Batch way, int maxRows) {
    GivenCoverage given = way.coverage();
    Exposure joined = join(way, maxRows);
    BitSet present = Chips.setOf(way.chips().stream().map(ChipRows::chip).toList());
    // Release 5.0 could keep the outline of a chip that lost a row, and acknowledged late coverage.
    Coverage despiteSkips =
        given.outlines().without(it -> !present.get(it) || given.rejected().contains(it));
    ContentHash.OfRows rows = new ContentHash.OfRows(joined);
    return Stream.of(joined.coverage(), despiteSkips, Coverage.NONE)
        .distinct()
        .flatMap(
            coverage ->
                missingSets(present, Chips.setOf(joined.missingChips()))
                    .filter(missing -> rows.with(coverage, missing).equals(content))
                    .map(it -> joined.with(coverage).withMissing(it.stream().boxed().toList())))
        .findFirst();
  }

  /**
   * A camera that is lost or forgotten is still found if it had no gap, or if no more than two of
   * its chips were missing.
   */
  private Stream<BitSet> missingSets(BitSet present, BitSet stated) {
    Stream<BitSet> pairs =
        Chips.all().stream()
            .boxed()
            .flatMap(
                one ->
                    IntStream.rangeClosed(one, Ids.MAX_CHIP)
                        .mapToObj(other -> Chips.setOf(List.of(one, other))));
    Stream<BitSet> runs =
        IntStream.rangeClosed(0, present.nextSetBit(0))
            .boxed()
            .flatMap(
                from ->
                    IntStream.rangeClosed(present.length(), Ids.MAX_CHIP + 1)
                        .mapToObj(until -> run(from, until)));
    return Stream.of(Stream.of(new BitSet()), cameras.stream(), runs, pairs)
        .flatMap(it -> it)
        .map(
            camera -> {
              BitSet missing = (BitSet) camera.clone();
              missing.andNot(present);
              missing.or(stated);
              return missing;
            });
  }

  private static BitSet run(int from, int until) {
    BitSet chips = new BitSet();
    chips.set(from, until);
    return chips;
  }

  private static Exposure join(Gathering.Batch way, int maxRows) {
    return Assembly.join(way.heading(), way.chips(), way.coverage(), maxRows).exposure();
  }
}
