package skytile.telescope;

import static java.util.stream.Collectors.toSet;
import static skytile.telescope.FileNames.nameOf;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a folder holds.
 *
 * @param named under their final names
 * @param temporary under hidden or {@code .part} names, which their writers will change. An
 *     abandoned attempt at something that has since come is left out.
 */
record Listing(List<Path> named, List<Path> temporary) {
  private static final Pattern ENDING =
      Pattern.compile(
          "(?i)\\.(tmp|temp|part|partial|filepart|crdownload|inprogress|_COPYING_)(\\..*)?$");
  private static final Pattern RSYNC = Pattern.compile("^\\.(.+)\\.[A-Za-z0-9]{6}$");

  /** Where Hadoop, Spark and Hive keep what a job has not committed. */
  private static final Pattern UNCOMMITTED =
      Pattern.compile("_temporary|_tmp\\..*|__magic.*|\\.(spark|hive)-staging.*");

  /** Hidden files that desktops, editors, file systems and Hadoop's writers leave about. */
  private static final Pattern LITTER =
      Pattern.compile(
          "\\.((skytile-|_|git|nfs|Trash|~lock).*|.*\\.(sw[op]|crc)|DS_Store|directory|keep|snapshot"
              + "|stfolder|ipynb_checkpoints)");

  static Listing of(Path folder) throws IOException {
    List<Path> entries = children(folder);
    Set<String> names = entries.stream().map(FileNames::nameOf).collect(toSet());
    Listing listing = new Listing(new ArrayList<>(), new ArrayList<>());
    for (Path path : entries) {
      if (!isTemporary(path)) {
        listing.named.add(path);
        continue;
      }
      // A folder such as .rsync-partial stands for what is in it.
      boolean isStaging = isFolder(path) && nameOf(path).matches("\\.[^0-9]*");
      (isStaging ? children(path) : List.of(path))
          .stream()
              .filter(each -> !names.contains(finalName(each)) || Writers.hasWriter(each))
              .forEach(listing.temporary::add);
    }
    return listing;
  }

  /**
   * A file, or in order the files at any depth of a folder, and the tables that are on their way
   * there.
   */
  static Listing below(Path entry) throws IOException {
    Listing all = new Listing(new ArrayList<>(), new ArrayList<>());
    all.descend(entry, new HashSet<>());
    return all;
  }

  private void descend(Path entry, Set<Path> visited) throws IOException {
    if (!isFolder(entry) || FileNames.isSkipped(entry)) {
      named.add(entry);
    } else if (visited.add(entry.toRealPath())) {
      Listing here = of(entry);
      for (Path path : here.temporary) {
        if (mayBringATable(path)) {
          temporary.add(path);
        }
      }
      for (Path path : FileNames.inOrder(here.named)) {
        descend(path, visited);
      }
    }
  }

  private static boolean mayBringATable(Path temporary) throws IOException {
    if (UNCOMMITTED.matcher(nameOf(temporary)).matches()) {
      return true;
    }
    boolean isDeep = isFolder(temporary) && ENDING.matcher(nameOf(temporary)).find();
    try (Stream<Path> files =
        Files.walk(temporary, isDeep ? Integer.MAX_VALUE : 1, FileVisitOption.FOLLOW_LINKS)) {
      return files.anyMatch(
          file ->
              !isLitter(file) && (FileNames.isTable(file) || FileNames.isTable(finalName(file))));
    } catch (NoSuchFileException renamedSinceListed) {
      return FileNames.isTable(finalName(temporary));
    }
  }

  /** Throws where it cannot tell, since a folder that is passed over loses its tables. */
  static boolean isFolder(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean isTemporary(Path path) {
    return isTemporary(nameOf(path));
  }

  static boolean isTemporary(String name) {
    return !name.endsWith(FileNames.SKIP)
        && (name.startsWith(".")
            || ENDING.matcher(name).find()
            || UNCOMMITTED.matcher(name).matches());
  }

  static String finalName(Path temporary) {
    String name = RSYNC.matcher(nameOf(temporary)).replaceFirst("$1").replaceFirst("^[._]", "");
    return ENDING.matcher(name).replaceFirst("");
  }

  private static boolean isLitter(Path path) {
    String name = nameOf(path);
    return name.startsWith(".") && LITTER.matcher(name).matches();
  }

  static List<Path> children(Path folder) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(path -> !isLitter(path)).toList();
    }
  }
}
