package skytile.telescope;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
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
   * @param rules with the survey's own columns that count for it
   * @param leftOut hears of each manifest that is, with the reason
   */
  SoundChips(boolean isNew, IngestSettings rules, BiConsumer<ExposureManifest, String> leftOut) {
    this.isNew = isNew;
    this.rules = rules;
    this.leftOut = leftOut;
  }

  /** The chooser picks the time and band of those that go. */
  List<ExposureManifest> among(
      List<ExposureManifest> manifests, Function<Ballot, Optional<ExposureStamp>> chooser)
      throws IOException {
    List<ExposureManifest> sound = new ArrayList<>();
    for (ExposureManifest manifest : manifests) {
      // Any other may be the whole exposure's or its coverage's, which must be waited for.
      if (manifest.chips().isEmpty() || isSoundAlone(manifest)) {
        sound.add(manifest);
      }
    }
    Optional<ExposureStamp> most = chooser.apply(new Ballot(stamps));
    for (Map.Entry<ExposureManifest, ExposureStamp> each : stamps.entrySet()) {
      if (!Ballot.follows(each.getValue(), most.orElseThrow())) {
        leaveOut(
            each.getKey(),
            "it is of %s, unlike the chips that are sent, which are of %s"
                .formatted(each.getValue(), most.orElseThrow()));
        sound.remove(each.getKey());
      }
    }
    return sound;
  }

  private boolean isSoundAlone(ExposureManifest manifest) throws IOException {
    try {
      stampOf(manifest).ifPresent(own -> stamps.put(manifest, own));
      return true;
    } catch (FileHashes.Mismatch notCopiedYet) {
      if (isNew) {
        // Its writer has finished, so it is in transit, and no deadline may pass without it.
        throw notCopiedYet;
      }
      return false;
    } catch (BadInput fault) {
      if (isNew && (manifest.chips().size() > 1 || isSoundButForItsCoverage(manifest))) {
        throw fault;
      }
      leaveOut(manifest, String.valueOf(fault.getMessage()));
      return false;
    }
  }

  /** Empty if it has no rows to tell. Throws if it has a fault. */
  private Optional<ExposureStamp> stampOf(ExposureManifest manifest) throws IOException {
    try (Staged alone = Staged.read(Parcel.of(List.of(), List.of(manifest)), rules)) {
      SpooledExposure own = alone.groups().getFirst();
      if (isNew) {
        own.checkHasTables();
      }
      return Optional.of(own.stamp);
    } catch (ManifestGroups.NoRows none) {
      if (!none.mayBeQuiet(manifest)) {
        throw none;
      }
      return Optional.empty();
    }
  }

  private boolean isSoundButForItsCoverage(ExposureManifest manifest) throws IOException {
    Set<Path> coverage = ListedCoverage.of(manifest, rules).files();
    if (coverage.isEmpty()) {
      return false;
    }
    try {
      var _ = stampOf(manifest.without(coverage));
      return true;
    } catch (BadInput ofTheDetections) {
      return false;
    }
  }

  private void leaveOut(ExposureManifest manifest, String why) throws IOException {
    if (isNew
        && !ListedCoverage.of(manifest, rules).chips().stream()
            .allMatch(manifest.chips()::contains)) {
      throw new BadInput(
          "%s cannot be left out, since it lists other chips' coverage; mend it, or give that a manifest of its own: %s"
              .formatted(manifest.file(), why));
    }
    leftOut.accept(manifest, why);
  }
}
