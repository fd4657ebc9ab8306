package skytile.association;

import java.util.BitSet;

/** Some detections with their candidates among some objects. */
record PairedRows(
    Detections detections, Catalog known, Candidates candidates, Scale scale, Rule rule) {
  static PairedRows of(Detections detections, Catalog known, Rule rule) {
    Scale scale = known.scale();
    return new PairedRows(
        detections, known, new Candidates(detections, known, scale, rule), scale, rule);
  }

  /**
   * Marks all that the rule could read for a detection: its candidates, and its own id's object.
   */
  void markObjects(int detection, BitSet objects) {
    for (int pair = candidates.start(detection); pair < candidates.end(detection); pair++) {
      objects.set(candidates.object(pair));
    }
    int sameId = candidates.withOwnId(detection);
    if (sameId >= 0) {
      objects.set(sameId);
    }
  }
}
