package skytile.telescope;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.GivenCoverage;

/**
 * Finds the coverage with which an exposure was saved chip by chip, where its files now give
 * another. Some of its tables of coverage may have come too late. And release 5.0 kept the outline
 * of a chip that had lost a row, if the outline came first.
 */
final class CoverageSearch {
  /** Every choice among 11 doubts, or any one among all chips' tables. It takes under a second. */
  private static final int MAX_TRIES = 2048;

  /** Some doubts taken together, the last of which has this index. */
  private record Choice(BitSet chips, int last) {}

  private CoverageSearch() {}

  static Optional<Coverage> find(
      Exposure today, GivenCoverage given, List<BitSet> tables, String hash) {
    BitSet missing = Chips.setOf(today.missingChips());
    Coverage outlines =
        given.outlines().without(chip -> missing.get(chip) || given.rejected().contains(chip));
    BitSet kept = chipsOf(today.coverage());
    BitSet dropped = chipsOf(outlines);
    dropped.andNot(kept);
    List<BitSet> doubts = new ArrayList<>();
    dropped.stream().forEach(chip -> doubts.add(Chips.setOf(List.of(chip))));
    for (BitSet table : tables) {
      doubts.add(Chips.setOf(table.stream().filter(kept::get).boxed().toList()));
    }
    doubts.removeIf(BitSet::isEmpty);
    ContentHash.OfRows rows = new ContentHash.OfRows(today);
    return Stream.concat(Stream.of(dropped), fewestFirst(doubts))
        .map(changed -> outlines.without(chip -> kept.get(chip) == changed.get(chip)))
        .filter(coverage -> Sent.textOf(rows.with(coverage, missing)).equals(hash))
        .findFirst();
  }

  static BitSet chipsOf(Coverage coverage) {
    return Chips.setOf(coverage.chips().stream().map(Coverage.Chip::chip).toList());
  }

  private static Stream<BitSet> fewestFirst(List<BitSet> doubts) {
    List<Choice> choices = new ArrayList<>(List.of(new Choice(new BitSet(), -1)));
    for (int at = 0; at < choices.size() && choices.size() < MAX_TRIES; at++) {
      for (int next = choices.get(at).last + 1; next < doubts.size(); next++) {
        BitSet more = (BitSet) choices.get(at).chips.clone();
        more.or(doubts.get(next));
        choices.add(new Choice(more, next));
      }
    }
    return choices.stream().map(Choice::chips);
  }
}
