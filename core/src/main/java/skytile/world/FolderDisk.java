package skytile.world;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;

/**
 * A folder of the real file system. Its static methods are the one way in which a command makes,
 * moves and deletes what must outlast it: when one returns, a power cut cannot undo it.
 */
public final class FolderDisk implements Disk {
  /** A channel copies through a native buffer of the write's size, and keeps it for the thread. */
  private static final int MAX_WRITE_BYTES = 1 << 19;

  private final Path folder;
  private final OpenFiles openFiles;

  /** Finding it reads the whole table of mounts. */
  private final FileStore store;

  /** Makes the folder, durably, if it is not there. */
  public FolderDisk(Path folder) {
    this(folder, OpenFiles.OF_PROCESS);
  }

  /** The same, with a bound of its own on open files. */
  public FolderDisk(Path folder, OpenFiles openFiles) {
    this.openFiles = openFiles;
    this.folder = folder.toAbsolutePath();
    try {
      make(this.folder);
      store = Files.getFileStore(this.folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes a folder and any that are missing above it, durably, and gives it back. */
  public static Path make(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      make(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
    return folder;
  }

  /** Deletes a file, or a folder with all that it holds, durably, if it is there. */
  public static void remove(Path path) throws IOException {
    if (exists(path)) {
      if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
        PathUtils.deleteDirectory(path);
      } else {
        Files.delete(path);
      }
      sync(path.resolveSibling("."));
    }
  }

  /** The files in a folder and below it, by their paths from it. None, if it is not there. */
  public static List<Path> filesUnder(Path folder) throws IOException {
    if (!exists(folder)) {
      return List.of();
    }
    try (Stream<Path> all = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      return all.filter(it -> !Files.isDirectory(it)).map(folder::relativize).toList();
    }
  }

  /** Unlike {@link Files#exists}, this never takes a failure to find out for absence. */
  public static boolean exists(Path path) throws IOException {
    try {
      Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Renames a file or a folder within its file system, atomically and durably. */
  public static void move(Path from, Path to) throws IOException {
    rename(from, to, OpenFiles.OF_PROCESS);
    sync(to.resolveSibling("."));
    sync(from.resolveSibling("."));
  }

  private static void rename(Path from, Path to, OpenFiles openFiles) throws IOException {
    openFiles.changeNames(
        List.of(from, to), () -> Files.move(from, to, StandardCopyOption.ATOMIC_MOVE));
  }

  /** Makes the names in a folder, or the bytes of a file, durable. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  @Override
  public List<String> list() {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean has(String name) {
    return Uncheck.getAsBoolean(() -> exists(folder.resolve(name)));
  }

  @Override
  public Output create(String name) {
    delete(name);
    return new ChannelOutput(
        Uncheck.get(() -> FileChannel.open(folder.resolve(name), CREATE_NEW, WRITE)));
  }

  @Override
  public Optional<Input> open(String name) {
    try {
      return Optional.of(openFiles.open(folder.resolve(name)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void rename(String from, String to) {
    Uncheck.run(() -> rename(folder.resolve(from), folder.resolve(to), openFiles));
  }

  @Override
  public void delete(String name) {
    Path file = folder.resolve(name);
    Uncheck.run(() -> openFiles.changeNames(List.of(file), () -> Files.deleteIfExists(file)));
  }

  @Override
  public void syncFolder() {
    Uncheck.run(() -> sync(folder));
  }

  @Override
  public long freeBytes() {
    return Uncheck.getAsLong(store::getUsableSpace);
  }

  private record ChannelOutput(FileChannel channel) implements Output {
    @Override
    public void append(byte[] bytes, int offset, int length) {
      Uncheck.run(
          () -> {
            for (int done = 0; done < length; ) {
              int step = Math.min(length - done, MAX_WRITE_BYTES);
              done += channel.write(ByteBuffer.wrap(bytes, offset + done, step));
            }
          });
    }

    @Override
    public void sync() {
      Uncheck.run(() -> channel.force(false));
    }

    @Override
    public void close() {
      Uncheck.run(channel::close);
    }
  }
}
