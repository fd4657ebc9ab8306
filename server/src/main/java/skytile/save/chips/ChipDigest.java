package skytile.save.chips;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.ContentHash;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;

/** Enough of some chips to tell whether a saved exposure holds just what was sent for them. */
public record ChipDigest(List<ChipHash> chips, Coverage coverage) {
  /** As in {@link ChipRows}. */
  public record ChipHash(int chip, ContentHash hash) {}

  public static ChipDigest of(List<ChipRows> rows, Coverage coverage) {
    return new ChipDigest(
        rows.stream().map(it -> new ChipHash(it.chip(), it.hash())).toList(), coverage);
  }

  /** Of all its chips but the missing ones. */
  static ChipDigest of(Exposure saved) {
    BitSet present = Chips.all();
    saved.missingChips().forEach(present::clear);
    return of(ChipRows.of(saved, present), saved.coverage());
  }

  /** How that exposure differs. Only a chip that it was saved without may lack its outline. */
  Optional<String> differenceFrom(ChipDigest saved) {
    Map<Integer, ContentHash> hashes = new HashMap<>();
    saved.chips.forEach(it -> hashes.put(it.chip(), it.hash()));
    for (ChipHash own : chips) {
      if (!own.hash().equals(hashes.get(own.chip()))) {
        return Optional.of(
            (hashes.containsKey(own.chip()) ? "with other rows for chip " : "without chip ")
                + own.chip());
      }
    }
    if (coverage.isEmpty()) {
      return Optional.empty();
    }
    if (chips.isEmpty() && saved.coverage.isEmpty()) {
      return Optional.of("without coverage");
    }
    Map<Integer, Coverage.Chip> outlines = new HashMap<>();
    saved.coverage.chips().forEach(it -> outlines.put(it.chip(), it));
    for (Coverage.Chip own : coverage.chips()) {
      Coverage.Chip theirs = outlines.get(own.chip());
      if (theirs == null ? hashes.containsKey(own.chip()) : !theirs.equals(own)) {
        return Optional.of(
            (theirs == null ? "without" : "with other") + " coverage for chip " + own.chip());
      }
    }
    return Optional.empty();
  }
}
