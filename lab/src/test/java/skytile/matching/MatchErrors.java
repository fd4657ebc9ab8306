package skytile.matching;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import skytile.exposure.Decision;
import skytile.matching.MainObjects.Match;

/**
 * A detection is <i>split</i> if it is outside its source's main object, and <i>merged</i> if its
 * object is mostly another source's. It can be both.
 *
 * @param wrong the detections that are either
 * @param wrongDoubted those of them whose confidence is under {@link #DOUBT}
 */
record MatchErrors(int counted, int split, int merged, int wrong, int wrongDoubted, int doubted) {
  static final double DOUBT = 0.9;

  static MatchErrors of(List<KnownExposure> survey, MatchRule rule) throws InterruptedException {
    List<Match> matches = new ArrayList<>();
    List<Boolean> doubts = new ArrayList<>();
    for (KnownExposure known : survey) {
      Decision decision = rule.decide(known.exposure());
      for (int row = 0; row < known.sources().length; row++) {
        if (known.sources()[row] >= 0) {
          matches.add(new Match(known.sources()[row], decision.objectIds()[row]));
          doubts.add(Byte.toUnsignedInt(decision.confidences()[row]) < 255 * DOUBT);
        }
      }
    }
    MainObjects main = new MainObjects(matches);
    int split = 0;
    int merged = 0;
    int wrong = 0;
    int wrongDoubted = 0;
    int doubted = 0;
    for (int at = 0; at < matches.size(); at++) {
      Match match = matches.get(at);
      boolean isSplit = main.isSplit(match);
      boolean isMerged = main.isMerged(match);
      split += isSplit ? 1 : 0;
      merged += isMerged ? 1 : 0;
      wrong += isSplit || isMerged ? 1 : 0;
      wrongDoubted += (isSplit || isMerged) && doubts.get(at) ? 1 : 0;
      doubted += doubts.get(at) ? 1 : 0;
    }
    return new MatchErrors(matches.size(), split, merged, wrong, wrongDoubted, doubted);
  }

  int errors() {
    return split + merged;
  }

  /** Split plus merged, in percent. */
  @Override
  public String toString() {
    return String.format(
        Locale.ROOT, "%.3f + %.3f", 100.0 * split / counted, 100.0 * merged / counted);
  }

  /** The shares of the wrong detections, and of the right ones, that have a low confidence. */
  String doubts() {
    return String.format(
        Locale.ROOT,
        "%.0f%%, %.1f%%",
        100.0 * wrongDoubted / Math.max(1, wrong),
        100.0 * (doubted - wrongDoubted) / (counted - wrong));
  }
}
