package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import skytile.world.BadInput;

/** Writes a {@link Seal}, for the writer of the files. */
public final class Sealer {
  private Sealer() {}

  /**
   * Seals a file, a folder, or the loose chip files that a name such as {@code e7} stands for, with
   * any coverage that lies beside them and has no seal. Returns the seal.
   */
  public static Path seal(Path name) throws IOException {
    Path entry = FileNames.absolute(name);
    BadInput.require(
        entry.getParent() != null && !FileNames.isSeal(entry), name + " cannot have a seal");
    Path folder = FileNames.folderOf(entry);
    StringBuilder text = new StringBuilder();
    for (Path file : filesOf(entry)) {
      text.append(Seal.lineFor(folder, file));
    }
    Path next = folder.resolve(".skytile-seal-" + UUID.randomUUID());
    try {
      Files.writeString(next, text + Seal.END + "\n", ISO_8859_1);
      return Files.move(next, FileNames.sealOf(entry), ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(next);
    }
  }

  private static List<Path> filesOf(Path entry) throws IOException {
    List<Path> paths = new ArrayList<>();
    boolean exists = Files.exists(entry);
    if (exists) {
      paths.add(entry);
    }
    String stem = FileNames.stem(entry);
    // A chip's writer cannot speak for the coverage, which is another's work.
    if (!stem.equals(FileNames.folderOf(entry).toString()) && !FileNames.namesAChip(entry)) {
      for (Path other : Listing.of(FileNames.folderOf(entry)).named()) {
        if (!other.equals(entry)
            && (FileNames.isCoverage(other) ? !FileNames.isCoverage(entry) : !exists)
            && !(FileNames.isCoverage(other) && Files.exists(FileNames.sealOf(other)))
            && FileNames.standsForAChip(other)
            && FileNames.stem(other).equals(stem)) {
          paths.add(other);
        }
      }
    }
    if (!exists && paths.stream().noneMatch(FileNames::namesAChip)) {
      throw new NoSuchFileException(entry.toString());
    }
    List<Path> files = new ArrayList<>();
    for (Path path : FileNames.inOrder(paths)) {
      for (Path file : Inputs.finished(path)) {
        if (!FileNames.isSeal(file) && !FileNames.isSkipped(file)) {
          Inputs.checkIsFinished(file);
          files.add(file);
        }
      }
    }
    BadInput.require(files.stream().anyMatch(FileNames::standsForAChip), entry + " holds no table");
    return files;
  }
}
