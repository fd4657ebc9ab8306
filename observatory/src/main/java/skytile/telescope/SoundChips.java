package skytile.telescope;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import skytile.table.ExposureStamp;
import skytile.world.BadInput;

/**
 * Finds those of an exposure's manifests that can go although they cannot all be read together. A
 * chip that has a fault is left out as if its writer had failed. A fault that would take anything
 * sound with it is thrown, and so holds the exposure.
 */
final class SoundChips {
  private final boolean isNew;
  private final IngestSettings rules;
  private final BiConsumer<ExposureManifest, String> leftOut;
  private final Map<ExposureManifest, ExposureStamp> stamps = new LinkedHashMap<>();

  /**
   * Makes a sieve for one exposure.
   *
   * @param isNew false if it was saved once
   * @param leftOut hears of each manifest that is, with the reason
   */
  SoundChips(boolean isNew, IngestSettings rules, BiConsumer<ExposureManifest, String> leftOut) {
    this.isNew = isNew;
    this.rules = rules;
    this.leftOut = leftOut;
  }

  List<ExposureManifest> among(List<ExposureManifest> manifests) throws IOException {
    List<ExposureManifest> sound = new ArrayList<>();
    for (ExposureManifest manifest : manifests) {
      // Any other may be the whole exposure's or its coverage's, which must be waited for.
      if (manifest.chips().isEmpty() || isSoundAlone(manifest)) {
        sound.add(manifest);
      }
    }
    stamps.values().stream()
        .reduce((one, other) -> chipsFrom(other) > chipsFrom(one) ? other : one)
        .ifPresent(
            most ->
                stamps.forEach(
                    (manifest, own) -> {
                      if (!follows(own, most)) {
                        sound.remove(manifest);
                        leftOut.accept(
                            manifest, "it is of %s, but most chips are of %s".formatted(own, most));
                      }
                    }));
    return sound;
  }

  private boolean isSoundAlone(ExposureManifest manifest) throws IOException {
    try (Staged alone = Staged.read(Parcel.of(List.of(), List.of(manifest)), rules)) {
      SpooledExposure own = alone.groups().getFirst();
      if (isNew) {
        own.checkHasTables();
      }
      stamps.put(manifest, own.stamp);
      return true;
    } catch (FileHashes.Mismatch notCopiedYet) {
      if (isNew) {
        // Its writer has finished, so it is in transit, and no deadline may pass without it.
        throw notCopiedYet;
      }
      return false;
    } catch (BadInput fault) {
      if (fault instanceof ManifestGroups.NoRows none && none.mayBeQuiet(manifest)) {
        return true;
      } else if (isNew && manifest.chips().size() > 1) {
        throw fault;
      }
      leftOut.accept(manifest, String.valueOf(fault.getMessage()));
      return false;
    }
  }

  private int chipsFrom(ExposureStamp earliest) {
    return stamps.entrySet().stream()
        .filter(it -> follows(it.getValue(), earliest))
        .mapToInt(it -> it.getKey().chips().size())
        .sum();
  }

  /** Whether it can be of an exposure that has this for its earliest chip. */
  private static boolean follows(ExposureStamp one, ExposureStamp earliest) {
    double days = one.mjd() - earliest.mjd();
    return one.band() == earliest.band() && days >= 0 && days <= SpooledExposure.SAME_TIME_DAYS;
  }
}
