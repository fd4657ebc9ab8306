package skytile.telescope;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import skytile.world.BadInput;

/** Tells from the exposure before whether a folder has yet to get a coverage of this one. */
final class UsualCoverages {
  private final IngestSettings settings;
  private List<Object> basis = List.of();
  private boolean isOneLacking;

  UsualCoverages(IngestSettings settings) {
    this.settings = settings;
  }

  /** One with no rows says that no more will come, and foretells none. */
  boolean isOneLacking(List<ExposureManifest> before, List<ExposureManifest> now, Object look)
      throws IOException {
    if (!basis.equals(List.of(before, look))) {
      List<Boolean> given = haveRows(now);
      isOneLacking =
          !given.contains(false)
              && given.size() < haveRows(before).stream().filter(it -> it).count();
      basis = List.of(before, look);
    }
    return isOneLacking;
  }

  /** For each manifest that lists a coverage and no detections. */
  private List<Boolean> haveRows(List<ExposureManifest> manifests) throws IOException {
    List<Boolean> found = new ArrayList<>();
    for (ExposureManifest manifest :
        manifests.stream().filter(it -> it.chips().isEmpty()).toList()) {
      try (Spool spool = new Spool()) {
        FileReading reading = new FileReading(spool, settings, Map.of(), new Skipped());
        manifest.checkFilesAreThere();
        for (Path file : manifest.hashes().keySet()) {
          reading.read(file, manifest);
        }
        if (reading.sources.isEmpty() && !reading.coverage.tables().isEmpty()) {
          found.add(reading.coverage.hasRows());
        }
      } catch (BadInput _) {
        // It is deleted by now, or has a fault, which holds its own exposure.
      }
    }
    return found;
  }
}
