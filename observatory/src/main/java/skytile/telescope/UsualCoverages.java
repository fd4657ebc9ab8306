package skytile.telescope;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import skytile.client.Client;
import skytile.world.BadInput;

/** Tells from the exposure before whether a folder has yet to get a coverage of this one. */
final class UsualCoverages {
  /** For each manifest that lists a coverage and no detections, whether it has rows. */
  private record Noted(Object look, List<Boolean> haveRows) {}

  private final IngestSettings settings;
  private final NavigableMap<Long, Noted> byId = new TreeMap<>();

  UsualCoverages(IngestSettings settings) {
    this.settings = settings;
  }

  /** Reads an exposure's coverages, unless they look as they did. */
  void note(long id, List<ExposureManifest> manifests, Object look, Client client)
      throws IOException, InterruptedException {
    if (knows(id) && noted(id).look.equals(look)) {
      return;
    }
    List<Boolean> haveRows = new ArrayList<>();
    List<ExposureManifest> own = manifests.stream().filter(it -> it.chips().isEmpty()).toList();
    if (!own.isEmpty()) {
      IngestSettings rules =
          settings.with(SurveyColumns.of(client).units().applyTo(settings.mapping()));
      for (ExposureManifest manifest : own) {
        read(manifest, rules, haveRows);
      }
    }
    byId.put(id, new Noted(look, haveRows));
  }

  boolean knows(long id) {
    return byId.containsKey(id);
  }

  void forgetBefore(long id) {
    byId.headMap(id).clear();
  }

  /** One with no rows says that no more will come, and foretells none. */
  boolean isOneLacking(long before, long id) {
    List<Boolean> given = noted(id).haveRows;
    return !given.contains(false)
        && given.size() < Collections.frequency(noted(before).haveRows, true);
  }

  private Noted noted(long id) {
    return byId.getOrDefault(id, new Noted(List.of(), List.of()));
  }

  private static void read(ExposureManifest manifest, IngestSettings rules, List<Boolean> haveRows)
      throws IOException {
    try (Spool spool = new Spool()) {
      FileReading reading = new FileReading(spool, rules, Map.of(), new Skipped());
      manifest.checkFilesAreThere();
      for (Path file : manifest.hashes().keySet()) {
        reading.read(file, manifest);
      }
      if (reading.sources.isEmpty() && !reading.coverage.tables().isEmpty()) {
        haveRows.add(reading.coverage.hasRows());
      }
    } catch (BadInput deletedOrFaulty) {
      // It may have been a coverage with rows, and a needless wait loses nothing.
      haveRows.add(true);
    }
  }
}
