package skytile.exposure;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * What some of an exposure's tables say of its coverage, before any chip is left out.
 *
 * @param rejected the chips whose row of coverage is bad or repeated
 * @param incomplete the chips that may have lost a detection
 */
public record GivenCoverage(Coverage outlines, List<Integer> rejected, List<Integer> incomplete) {
  public static final GivenCoverage NONE = new GivenCoverage(Coverage.NONE, List.of(), List.of());

  /** The outlines that these tables themselves give no cause to leave out. */
  public Coverage usable() {
    return outlines.without(chip -> rejected.contains(chip) || incomplete.contains(chip));
  }

  /** With what a later request gives, whose outlines take the place of earlier ones. */
  public GivenCoverage plus(GivenCoverage later, List<Integer> incompleteNow) {
    List<Coverage.Chip> given = later.outlines.chips();
    BitSet replaced = Chips.setOf(given.stream().map(Coverage.Chip::chip).toList());
    BitSet stillRejected = Chips.setOf(rejected);
    stillRejected.andNot(replaced);
    later.rejected.forEach(stillRejected::set);
    return new GivenCoverage(
        given.isEmpty()
            ? outlines
            : Coverage.of(
                Stream.concat(outlines.without(replaced::get).chips().stream(), given.stream())
                    .toList()),
        stillRejected.stream().boxed().toList(),
        incompleteNow);
  }
}
