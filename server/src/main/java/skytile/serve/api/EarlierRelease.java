package skytile.serve.api;

import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.JulianFields;
import java.util.Optional;
import skytile.alert.Recipe;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.wire.Envelope;
import skytile.world.Disk;
import skytile.world.Unavailable;

/**
 * What a restore leaves with the shards, if an earlier release decided the backup's last exposure.
 * That release may have published later ones too, with bytes that this one cannot give again. No
 * node can tell whether it did, so the sender must say that it means to go on.
 *
 * @param through the backup's last exposure
 * @param endMjd the end of the day of the restore. No exposure from then on can have been published
 */
public record EarlierRelease(long through, int recipe, double endMjd) {
  /** Words that only this refusal has. */
  public static final String OTHER_BYTES = "other alert bytes under the same ids";

  private static final String FILE = "earlier-release";

  private static final String REMEDY =
      "To keep their bytes, restore with that release, send them again there, and then upgrade."
          + " If it never had them, or other bytes will do, send them with jump=true (--jump).";

  /** Releases before 3 did not count an exposure's new objects. */
  public static Optional<EarlierRelease> of(ExposureRecord last, Instant now) {
    long today = now.atOffset(ZoneOffset.UTC).getLong(JulianFields.MODIFIED_JULIAN_DAY);
    return Optional.of(new EarlierRelease(last.id(), last.recipe(), today + 1.0))
        .filter(_ -> last.recipe() < Recipe.CURRENT || last.newObjects().isEmpty());
  }

  static Optional<EarlierRelease> read(Disk shards) {
    try {
      return shards.read(FILE).flatMap(it -> Envelope.decode(EarlierRelease.class, it, FILE));
    } catch (UncheckedIOException e) {
      throw new Unavailable("this node's disk fails: " + e.getMessage());
    }
  }

  public void write(Disk shards) {
    shards.write(FILE, Envelope.encode(this));
  }

  public String warning() {
    return "An earlier release decided this backup's exposures, and their alerts keep their bytes."
        + " A later exposure that gets other alert bytes from this release is refused. "
        + REMEDY;
  }

  /**
   * Why a new exposure needs {@code jump}, if it does. After the first by today's recipe, the
   * history is another anyway.
   *
   * @param hasOtherCoverage whether release 2 would have read its coverage in another way
   */
  Optional<String> objection(Exposure exposure, long previous, boolean hasOtherCoverage) {
    boolean differs = recipe < Recipe.CURRENT ? previous == through : hasOtherCoverage;
    return Optional.of(
            ("a restore or a go-on took this cluster back to exposure %s, of an earlier release."
                    + " If that release published exposure %s and those after it, they would now"
                    + " get %s. %s")
                .formatted(through, exposure.id(), OTHER_BYTES, REMEDY))
        .filter(_ -> differs && exposure.id() > through && exposure.mjd() < endMjd);
  }
}
