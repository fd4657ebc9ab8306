package skytile.save.files;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import skytile.world.Disk;

/**
 * After a failed sync of a folder, a later one may succeed and still not keep a renaming. So an
 * empty marker stands beside a file from before it is renamed until that is synced, and a visible
 * name with no marker is durable. The marker itself needs no sync: it must outlive only the
 * process, since all that a power cut leaves is durable. One that is left over costs a needless
 * rewrite.
 */
public final class UnsureNames {
  private static final String SUFFIX = ".unsure";

  private UnsureNames() {}

  public static void mark(Disk disk, String name) {
    disk.create(name + SUFFIX).close();
  }

  public static void clear(Disk disk, String name) {
    disk.delete(name + SUFFIX);
  }

  /** The marked names in a folder's listing, whether or not those files are there. */
  public static Set<String> in(List<String> listing) {
    return listing.stream()
        .filter(entry -> entry.endsWith(SUFFIX))
        .map(entry -> entry.substring(0, entry.length() - SUFFIX.length()))
        .collect(Collectors.toSet());
  }
}
