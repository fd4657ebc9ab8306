package skytile.association;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * The detections whose verdicts may depend on those of some others. In the {@link Joining} two
 * detections meet only by claiming one object, and in the {@link Founding} only by being near
 * enough for twins. Both steps follow a total order, so a set that no such link leaves can be
 * decided by itself. Links by mere candidates would tie up most of a dense cluster.
 */
final class Entanglement extends NearestSearch {
  private final Detections detections;
  private final Candidates candidates;
  private final Odds odds;
  private final BitSet seeds;
  private final BitSet found = new BitSet();
  private final IntArrayList open = new IntArrayList();

  // Each object's claims, as a linked list of pairs plus one.
  private final int[] lastClaim;
  private final int[] claimBefore;
  private final int[] claimant;
  private int seeker;

  private Entanglement(BitSet seeds, PairedRows paired, Odds odds) {
    super(paired.detections().index());
    this.odds = odds;
    this.seeds = seeds;
    detections = paired.detections();
    candidates = paired.candidates();
    lastClaim = new int[paired.known().size()];
    claimBefore = new int[candidates.pairs()];
    claimant = new int[candidates.pairs()];
    for (int detection = 0; detection < detections.size(); detection++) {
      for (int pair = candidates.start(detection); pair < candidates.end(detection); pair++) {
        if (mayClaim(detection, pair)) {
          claimant[pair] = detection;
          claimBefore[pair] = lastClaim[candidates.object(pair)];
          lastClaim[candidates.object(pair)] = pair + 1;
        }
      }
    }
  }

  /** These detections, and all that a chain of links leads to. */
  static BitSet of(BitSet seeds, PairedRows paired, Odds odds) {
    Entanglement all = new Entanglement(seeds, paired, odds);
    seeds.stream().forEach(all::add);
    double twinChordSquared = paired.scale().chordSquared(Scale.TWIN);
    while (!all.open.isEmpty()) {
      all.seeker = all.open.popInt();
      all.addRivals();
      all.search(all.detections.cell(all.seeker), twinChordSquared);
    }
    return all.found;
  }

  /** A seed may lack candidates here, which sway its odds, but never whether they are above 0. */
  private boolean mayClaim(int detection, int pair) {
    return odds.of(pair) > (seeds.get(detection) ? 0 : 1);
  }

  private void addRivals() {
    for (int pair = candidates.start(seeker); pair < candidates.end(seeker); pair++) {
      if (mayClaim(seeker, pair)) {
        int object = candidates.object(pair);
        for (int claim = lastClaim[object]; claim > 0; claim = claimBefore[claim - 1]) {
          add(claimant[claim - 1]);
        }
        lastClaim[object] = 0; // so a pile-up's list is walked once
      }
    }
  }

  @Override
  double visit(int other, double limit) {
    if (!found.get(other) && detections.chordSquared(seeker, detections.vector(other)) <= limit) {
      add(other);
    }
    return limit;
  }

  private void add(int detection) {
    if (!found.get(detection)) {
      found.set(detection);
      open.push(detection);
    }
  }
}
