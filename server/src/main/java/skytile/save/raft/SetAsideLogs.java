package skytile.save.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.save.rejoin.Voter;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/**
 * The logs that a voter had before its latest starts, each in a folder {@code aside-N} of hard
 * links. Making one reads no file, so it keeps what could not be read too. Each is a whole log, so
 * a crash while one is made or deleted leaves only a shorter log.
 */
final class SetAsideLogs {
  private static final String ASIDE = "aside-";
  private static final String GIVEN_UP = "given-up-";
  private static final Pattern NAME = Pattern.compile(ASIDE + "\\d+");

  private final Path root;
  private final Disk disk;
  private final List<Voter> firstVoters;

  SetAsideLogs(Path root, List<Voter> firstVoters) {
    this.root = root;
    this.disk = new FolderDisk(root);
    this.firstVoters = firstVoters;
  }

  List<StoredLog> read() {
    return folders().stream().map(folder -> new StoredLog(folder, folder, firstVoters)).toList();
  }

  /** Links the snapshot and these segments into a new folder, durably, and returns it. */
  Path add(Path segmentFolder) throws IOException {
    List<String> names = disk.list();
    Path folder = Files.createDirectory(root.resolve(freeName(ASIDE)));
    try {
      if (names.contains(StoredLog.SNAPSHOT)) {
        Files.createLink(folder.resolve(StoredLog.SNAPSHOT), root.resolve(StoredLog.SNAPSHOT));
      }
      for (SegmentFile file : SegmentFile.list(segmentFolder)) {
        Files.createLink(file.in(folder).path(), file.path());
      }
      FolderDisk.sync(folder);
      disk.syncFolder();
    } catch (IOException | UncheckedIOException e) {
      delete(folder); // the originals are untouched, and each new attempt would leave another
      throw e;
    }
    return folder;
  }

  /** Leaves a log that an operator gave up where nothing reads or deletes it. */
  void keepForOperator(Path folder, long starts) {
    disk.rename(folder.getFileName().toString(), freeName(GIVEN_UP + starts + "-"));
    disk.syncFolder();
  }

  void keepAllForOperator(long starts) {
    folders().forEach(folder -> keepForOperator(folder, starts));
  }

  void delete(Path folder) throws IOException {
    SegmentFile.deleteAll(folder);
    Files.deleteIfExists(folder.resolve(StoredLog.SNAPSHOT));
    Files.delete(folder);
  }

  void deleteAll() throws IOException {
    for (Path folder : folders()) {
      delete(folder);
    }
  }

  private String freeName(String prefix) {
    List<String> names = disk.list();
    return Stream.iterate(1, number -> number + 1)
        .map(number -> prefix + number)
        .filter(free -> !names.contains(free))
        .findFirst()
        .orElseThrow();
  }

  private List<Path> folders() {
    return disk.list().stream().filter(NAME.asMatchPredicate()).map(root::resolve).toList();
  }
}
