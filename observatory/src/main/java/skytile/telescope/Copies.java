package skytile.telescope;

import static skytile.telescope.FileNames.nameOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * What files' times show of a copy that keeps them, as {@code rsync -a} does.
 *
 * <p>rsync brings all of a folder's files, and so the markers, before it enters any subfolder. Such
 * a marker says that the original is finished, and nothing of the copy, which may lack files or
 * hold one that an earlier run took half written. It counts once rsync is seen to have been through
 * the subfolder since the marker came. Subfolders that it enters earlier show nothing, however many
 * it fills: it may have been stopped after them.
 */
final class Copies {
  /** rsync sets a folder's time as it leaves, but also as a later run comes, which takes longer. */
  private static final Duration AT_ONCE = Duration.ofMillis(100);

  /** Where a file system keeps no time of birth, it gives that of the last write instead. */
  record Times(Instant born, Instant written, Instant changed) {
    static Times of(Path path) throws IOException {
      Map<String, Object> all =
          Files.readAttributes(path, "unix:creationTime,lastModifiedTime,ctime");
      return new Times(at(all, "creationTime"), at(all, "lastModifiedTime"), at(all, "ctime"));
    }

    private static Instant at(Map<String, Object> all, String name) {
      return ((FileTime) Objects.requireNonNull(all.get(name))).toInstant();
    }

    boolean isCopy() {
      return written.isBefore(born) || written.isAfter(changed);
    }

    boolean mayBeCopy() {
      return isCopy() || (born.equals(written) && changed.isAfter(written.plus(Readiness.BRIEFLY)));
    }

    Instant came() {
      return born.equals(written) ? changed : born;
    }
  }

  private Copies() {}

  /**
   * Why a subfolder's marker does not yet vouch for it.
   *
   * @param isCounted whether a list of chips shows that it lacks no table
   * @param mayBeRsyncs whether rsync may have brought the marker
   * @param others the other arrivals that wait
   */
  static Optional<String> doubt(
      Path folder, List<Path> tables, boolean isCounted, boolean mayBeRsyncs, List<Arrival> others)
      throws IOException {
    Path markerFile = FileNames.markerOf(folder);
    Times marker = Times.of(markerFile);
    if (!marker.mayBeCopy()) {
      return Optional.empty();
    }
    Optional<String> doubt = Optional.empty();
    Instant lastCame = Instant.MIN;
    for (Path table : tables) {
      Times file = Times.of(table);
      lastCame = file.changed.isAfter(lastCame) ? file.changed : lastCame;
      // rsync read the file some time before it came, and nothing shows how long.
      if (file.mayBeCopy()
          && (mayBeRsyncs || file.came().isBefore(marker.written))
          && file.came().isBefore(marker.came())) {
        doubt =
            Optional.of(
                table + " may have been copied before the marker was made, and have grown since");
      } else if (doubt.isEmpty() && !isCounted && !file.changed.isBefore(marker.changed)) {
        doubt = Optional.of("its marker was copied before its files, and more may come");
      }
    }
    if (doubt.isEmpty()
        || (!lastCame.isBefore(marker.changed) && wasLeft(folder, lastCame))
        || wasPassed(folder, marker.changed, others)) {
      return Optional.empty();
    }
    return Optional.of(
        "%s. It goes once rsync is seen to have finished it. If rsync has, run: touch %s"
            .formatted(doubt.get(), markerFile));
  }

  /** Whether it got its original's time back just after its last file came. */
  private static boolean wasLeft(Path folder, Instant lastCame) throws IOException {
    Times own = Times.of(folder);
    return !own.written.equals(own.changed)
        && !own.changed.isBefore(lastCame)
        && own.changed.isBefore(lastCame.plus(AT_ONCE))
        && Listing.children(folder).stream().noneMatch(Listing::isFolder);
  }

  private static boolean isEnteredAfter(Path folder, Path other) {
    return (nameOf(folder) + "/").compareTo(nameOf(other) + "/") > 0;
  }

  /** Whether a file has since been copied into a subfolder that rsync enters after this one. */
  private static boolean wasPassed(Path folder, Instant since, List<Arrival> others)
      throws IOException {
    for (Arrival other : others) {
      Path entry = other.paths().getFirst();
      if (isEnteredAfter(entry, folder) && Listing.isFolder(entry)) {
        for (Path path : Listing.below(entry).named()) {
          Times file = Times.of(path);
          if (file.mayBeCopy() && file.came().isAfter(since)) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
