package skytile.save.chips;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.Coverage;
import skytile.exposure.GivenCoverage;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.ChipHeading;
import skytile.save.chips.ChipRequests.OwnFluxReading;

/**
 * What some requests say of an exposure, where the later word on a chip counts. It never changes.
 *
 * @param doubtsOfChip the chips that may have lost a detection, by the chip whose table raised that
 * @param ownFluxes by chip, for those that have values in the survey's own columns
 * @param missing the chips that will not come
 * @param covered the chips whose coverage is not waited for
 * @param outlined the chips that came with their coverage, so that no earlier outline of them holds
 */
record Pile(
    NavigableMap<Integer, ChipRows> chips,
    Map<Integer, BitSet> doubtsOfChip,
    Map<Integer, OwnFluxReading> ownFluxes,
    BitSet missing,
    BitSet covered,
    BitSet outlined,
    GivenCoverage coverage,
    boolean partialCoverage) {
  static final Pile EMPTY =
      new Pile(
          new TreeMap<>(),
          Map.of(),
          Map.of(),
          new BitSet(),
          new BitSet(),
          new BitSet(),
          GivenCoverage.NONE,
          false);

  static Pile of(ChipHeading sent, ChipBody body) {
    NavigableMap<Integer, ChipRows> chips = new TreeMap<>();
    Map<Integer, BitSet> doubts = new HashMap<>();
    Map<Integer, OwnFluxReading> ownFluxes = new HashMap<>();
    for (ChipRows rows : body.rows()) {
      body.ownFluxes()
          .filter(_ -> rows.rows().extras().size() > 0)
          .ifPresent(it -> ownFluxes.put(rows.chip(), it));
      chips.put(rows.chip(), rows);
      doubts.put(rows.chip(), Chips.setOf(body.coverage().incomplete()));
    }
    return new Pile(
        chips,
        doubts,
        ownFluxes,
        Chips.setOf(sent.heading().missingChips()),
        Chips.setOf(body.covers()),
        body.covers().isEmpty() ? new BitSet() : Chips.setOf(chips.keySet()),
        body.coverage(),
        body.partialCoverage());
  }

  Pile plus(Pile later) {
    NavigableMap<Integer, ChipRows> all = new TreeMap<>(chips);
    all.keySet().removeIf(later.missing::get);
    all.putAll(later.chips);
    Map<Integer, BitSet> doubts = new HashMap<>(doubtsOfChip);
    doubts.putAll(later.doubtsOfChip);
    doubts.keySet().retainAll(all.keySet());
    Map<Integer, OwnFluxReading> readings = new HashMap<>(ownFluxes);
    readings.keySet().removeIf(it -> later.chips.containsKey(it) || !all.containsKey(it));
    readings.putAll(later.ownFluxes);
    BitSet incomplete = new BitSet();
    doubts.values().forEach(incomplete::or);
    BitSet absent = union(missing, later.missing);
    all.keySet().forEach(absent::clear);
    GivenCoverage kept =
        new GivenCoverage(
            coverage.outlines().without(later.outlined::get), coverage.rejected(), List.of());
    return new Pile(
        all,
        doubts,
        readings,
        absent,
        union(covered, later.covered),
        union(outlined, later.outlined),
        kept.plus(later.coverage, incomplete.stream().boxed().toList()),
        partialCoverage || later.partialCoverage);
  }

  BitSet present() {
    return Chips.setOf(chips.keySet());
  }

  /** The chips whose own fluxes are as they were written, if others' are converted. */
  BitSet inOtherUnits() {
    BitSet unconverted = new BitSet();
    if (ownFluxes.containsValue(OwnFluxReading.CONVERTED)) {
      ownFluxes.forEach((chip, it) -> unconverted.set(chip, it == OwnFluxReading.AS_WRITTEN));
    }
    return unconverted;
  }

  boolean sharesAnOutlineWith(Pile other) {
    return withOutlines().intersects(other.withOutlines());
  }

  private BitSet withOutlines() {
    return Chips.setOf(coverage.outlines().chips().stream().map(Coverage.Chip::chip).toList());
  }

  /** Equal for piles that would be saved alike. */
  List<?> content() {
    return List.of(
        chips.values().stream().map(ChipRows::hash).toList(),
        coverage,
        covered,
        missing,
        ownFluxes);
  }

  private static BitSet union(BitSet one, BitSet other) {
    BitSet both = (BitSet) one.clone();
    both.or(other);
    return both;
  }
}
