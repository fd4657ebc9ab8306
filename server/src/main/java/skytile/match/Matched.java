package skytile.match;

import skytile.exposure.Decision;
import skytile.exposure.DecisionHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;

/** One exposure's decision, as the log records it. */
public record Matched(byte[] file, DecisionHash hash, int newObjects) {
  static Matched of(Exposure exposure, Decision decision) {
    return new Matched(
        ExposureFile.encode(decision),
        DecisionHash.of(exposure, decision),
        decision.newObjects().orElseThrow());
  }
}
