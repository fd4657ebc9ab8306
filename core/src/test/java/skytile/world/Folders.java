package skytile.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Real folders, as a backup and a restore treat them. */
public final class Folders {
  private Folders() {}

  /**
   * Makes one folder like another. Files that both have are written over, and keep their identity.
   * The source may be a running node's, so what vanishes from it meanwhile is left out.
   */
  public static void copy(Path from, Path to) throws IOException {
    assertThat(from).isDirectory();
    for (Path old : below(Files.createDirectories(to)).reversed()) {
      if (!Files.exists(from.resolve(to.relativize(old)))) {
        Files.delete(old);
      }
    }
    for (Path each : below(from)) {
      Path target = to.resolve(from.relativize(each));
      if (Files.isDirectory(each)) {
        Files.createDirectories(target);
      } else {
        try {
          Files.write(target, Files.readAllBytes(each));
        } catch (NoSuchFileException _) {
          Files.deleteIfExists(target);
        }
      }
    }
  }

  /** Unpacks an archive of files, and closes it. */
  public static void unzip(InputStream archive, Path folder) throws IOException {
    try (ZipInputStream zip = new ZipInputStream(archive)) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = folder.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
  }

  /**
   * The files in and below a folder that a running node may be changing, sorted, by their paths
   * from it. One that vanishes meanwhile is left out.
   */
  public static List<Path> liveFilesUnder(Path folder) throws IOException {
    return below(folder).stream()
        .filter(Files::isRegularFile)
        .map(folder::relativize)
        .sorted()
        .toList();
  }

  /** A folder comes before what it holds. Unlike {@link Files#walk}, it bears with deletions. */
  private static List<Path> below(Path folder) throws IOException {
    List<Path> all = new ArrayList<>();
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes found) {
            return visitFile(inner, found);
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes found) {
            all.add(file);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException why) throws IOException {
            if (why instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw why;
          }
        });
    return all.stream().skip(1).toList();
  }
}
