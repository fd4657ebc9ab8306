package skytile.save.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.world.Disk;
import skytile.world.Unavailable;

/** Exposure files on one disk. Calls block, and no two may write one file at once. */
final class FileFolder {
  /**
   * A file as it is named on disk.
   *
   * @param goOns the count of an operator's go-ons when it was first written here
   */
  record Copy(FileName name, int goOns) {
    @Override
    public String toString() {
      return name + "." + goOns;
    }
  }

  /**
   * The files that a process finds at its start.
   *
   * @param unsure those whose names may not be durable
   */
  record Listing(List<Copy> copies, List<Copy> unsure) {}

  private static final Pattern NAME =
      Pattern.compile(
          "(rows|rows-of-group|decisions)-(\\d{1,18})-([0-9a-f]{16})([0-9a-f]{16})\\.(\\d{1,9})(\\.draft)?");

  private final Disk disk;
  private final Map<String, CompletableFuture<Void>> syncs = new ConcurrentHashMap<>();
  private final AtomicLong failedSyncs = new AtomicLong();

  FileFolder(Disk disk) {
    this.disk = disk;
  }

  /** Deletes the drafts of an earlier process, and gives the files. */
  Listing open() {
    List<Copy> copies = new ArrayList<>();
    List<String> entries = disk.list();
    for (String entry : entries) {
      Matcher parts = NAME.matcher(entry);
      if (parts.matches() && parts.group(6) == null) {
        copies.add(parse(parts));
      } else if (parts.matches()) {
        disk.delete(entry);
      }
    }
    Set<String> unsure = UnsureNames.in(entries);
    unsure.stream()
        .filter(name -> !entries.contains(name))
        .sorted()
        .forEach(name -> UnsureNames.clear(disk, name));
    disk.syncFolder();
    return new Listing(
        copies, copies.stream().filter(copy -> unsure.contains(copy.toString())).toList());
  }

  private static Copy parse(Matcher parts) {
    return new Copy(
        new FileName(
            Stream.of(FileName.Kind.values())
                .filter(kind -> kind.prefix.equals(parts.group(1)))
                .findAny()
                .orElseThrow(),
            Long.parseLong(parts.group(2)),
            HexFormat.fromHexDigitsToLong(parts.group(3)),
            HexFormat.fromHexDigitsToLong(parts.group(4))),
        Integer.parseInt(parts.group(5)));
  }

  /**
   * Syncs the file. If that fails, a new name is taken back. An old one stays, since it may be the
   * last copy, and is marked as unsure.
   *
   * @param isNew whether the folder had no such file, and so no receipt rests on it
   */
  void write(Copy copy, byte[] bytes, boolean isNew) {
    String draft = copy + ".draft";
    try {
      try (Disk.Output file = disk.create(draft)) {
        file.append(bytes, 0, bytes.length);
        file.sync();
      }
      UnsureNames.mark(disk, copy.toString());
      renameDurably(draft, copy.toString());
      UnsureNames.clear(disk, copy.toString());
    } catch (UncheckedIOException failure) {
      if (isNew) {
        delete(copy);
      }
      disk.delete(draft);
      throw failure;
    }
  }

  /**
   * Only one of the writers that sync the folder at once is told of an error, though it may have
   * cost any of them its renaming. So each waits for the others' outcomes too.
   */
  private void renameDurably(String from, String to) {
    long failedBefore = failedSyncs.get();
    disk.rename(from, to);
    CompletableFuture<Void> own = new CompletableFuture<>();
    syncs.put(to, own);
    try {
      disk.syncFolder();
    } catch (UncheckedIOException failure) {
      failedSyncs.incrementAndGet();
      throw failure;
    } finally {
      syncs.remove(to);
      own.complete(null);
    }
    List.copyOf(syncs.values()).forEach(CompletableFuture::join);
    if (failedSyncs.get() != failedBefore) {
      throw new UncheckedIOException(
          new IOException("another sync of the folder failed meanwhile"));
    }
  }

  /** Throws unless the bytes are those that the name was made from. */
  byte[] read(Copy copy) {
    byte[] bytes = disk.read(copy.toString()).orElseThrow(() -> new Unavailable(copy + " is gone"));
    if (!copy.name().matches(bytes)) {
      throw new Unavailable(copy + " fails its checksum");
    }
    return bytes;
  }

  void delete(Copy copy) {
    disk.delete(copy.toString());
    UnsureNames.clear(disk, copy.toString());
  }

  /** Gives the files names under which nothing reads or deletes them. */
  void setAside(List<Copy> copies) {
    Set<String> present = copies.isEmpty() ? Set.of() : Set.copyOf(disk.list());
    copies.stream()
        .filter(copy -> present.contains(copy.toString()))
        .forEach(copy -> disk.rename(copy.toString(), "set-aside-" + copy));
  }

  long freeBytes() {
    return disk.freeBytes();
  }
}
