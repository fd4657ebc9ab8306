package skytile.telescope;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The files that are read together.
 *
 * @param loose the files that no manifest lists
 * @param manifests with none that only repeats another
 */
record Parcel(List<Path> loose, List<ExposureManifest> manifests) {
  static Parcel of(List<Path> loose) {
    return new Parcel(loose, List.of());
  }

  /** Leaves out a copy of a manifest, and a chip's whose files the exposure's own lists too. */
  static Parcel of(List<Path> loose, Collection<ExposureManifest> manifests) {
    List<ExposureManifest> kept = new ArrayList<>();
    Set<Long> digests = new HashSet<>();
    for (List<ExposureManifest> ofOne :
        manifests.stream()
            .collect(Collectors.groupingBy(ExposureManifest::id, TreeMap::new, Collectors.toList()))
            .values()) {
      for (ExposureManifest each : ofOne) {
        if (ofOne.stream().noneMatch(other -> isOutranked(each, other))
            && digests.add(each.digest())) {
          kept.add(each);
        }
      }
    }
    return new Parcel(loose, kept);
  }

  /** A manifest for the whole that lists more than another for the whole contradicts that. */
  private static boolean isOutranked(ExposureManifest one, ExposureManifest other) {
    return !one.chips().isEmpty() && other.chips().isEmpty() && other.covers(one);
  }
}
