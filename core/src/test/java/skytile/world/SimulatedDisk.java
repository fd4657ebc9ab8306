package skytile.world;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A disk in memory that keeps no more than {@link Disk} promises, and does so alike for one seed. A
 * process that merely dies needs no call: its successor finds all that it wrote.
 */
public final class SimulatedDisk implements Disk {
  /** The calls that can meet a passing error. Listing the folder is an open. */
  public enum Call {
    READ,
    OPEN,
    SYNC
  }

  private final SplittableRandom random;
  private final TreeMap<String, Content> files = new TreeMap<>();
  private final TreeMap<String, Content> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, Content>>> unsyncedNames = new ArrayList<>();
  private long capacityBytes = Long.MAX_VALUE;
  private String limitedPrefix = "";
  private long limitedBytes = Long.MAX_VALUE;
  private long changesUntilFailure = Long.MAX_VALUE;
  private Set<Call> failing = Set.of();
  private int oneIn = 1;
  private boolean lastChangeWasRename;
  private long writtenBytes;
  private long readBytes;
  private long reads;
  private long syncs;
  private int openFiles;
  private int boot;

  private volatile boolean cold;

  public SimulatedDisk(long seed) {
    random = new SplittableRandom(seed);
  }

  /**
   * Each unsynced creation, renaming and deletion survives or not, by itself. Unsynced bytes are
   * kept, cut short or garbled. Files that were open fail from now on, and the disk works again.
   */
  public synchronized void powerCut() {
    unsyncedNames.stream().filter(_ -> random.nextBoolean()).forEach(c -> c.accept(durableFiles));
    Map<String, Content> survivors = copyOf(durableFiles);
    survivors.values().forEach(this::tear);
    restart(survivors);
  }

  private void tear(Content file) {
    int unsynced = file.size - file.synced;
    file.size = file.synced + (random.nextBoolean() ? unsynced : random.nextInt(unsynced + 1));
    if (file.size > file.synced && random.nextBoolean()) {
      int from = random.nextInt(file.synced, file.size);
      Arrays.fill(file.bytes, from, random.nextInt(from, file.size) + 1, (byte) random.nextInt(2));
    }
  }

  /** Lets this many more writes, syncs and changes of names succeed; all later ones fail. */
  public synchronized void failAfter(long changes) {
    changesUntilFailure = changes;
  }

  /** Leaves only this much room. A write that does not fit is written in part, and fails. */
  public synchronized void fillUp(long freeBytes) {
    capacityBytes = usedBytes() + freeBytes;
  }

  /** Has no room for another file whose name begins so, once those take this much. */
  public synchronized void limit(String prefix, long bytes) {
    limitedPrefix = prefix;
    limitedBytes = bytes;
  }

  /**
   * Fails one in so many of these calls, and changes no stored byte. As on Linux, what a failed
   * sync was to keep is not kept by a later one: the file's new bytes, or a renaming just before.
   */
  public synchronized void failSome(Set<Call> calls, int oneIn) {
    this.failing = calls;
    this.oneIn = oneIn;
  }

  /** Makes every read of this file fail for good. Another file of that name is not affected. */
  public synchronized void spoil(String name) {
    files.get(name).unreadable = true;
  }

  /** Undoes {@link #failAfter}, {@link #fillUp} and {@link #failSome}. */
  public synchronized void heal() {
    failing = Set.of();
    changesUntilFailure = Long.MAX_VALUE;
    capacityBytes = Long.MAX_VALUE;
  }

  /** Flips one bit of some file, and says whether there was one to flip. */
  public synchronized boolean flipBit() {
    List<String> names = files.keySet().stream().filter(name -> files.get(name).size > 0).toList();
    if (!names.isEmpty()) {
      String name = names.get(random.nextInt(names.size()));
      flipBit(name, random.nextLong(8L * files.get(name).size));
    }
    return !names.isEmpty();
  }

  public synchronized void flipBit(String name, long bit) {
    files.get(name).bytes[(int) (bit / 8)] ^= (byte) (1 << (bit % 8));
  }

  /** Loses some file for good, and says whether there was one to lose. */
  public synchronized boolean loseFile() {
    if (files.isEmpty()) {
      return false;
    }
    String name = List.copyOf(files.keySet()).get(random.nextInt(files.size()));
    files.remove(name);
    durableFiles.remove(name);
    unsyncedNames.add(folder -> folder.remove(name));
    lastChangeWasRename = false;
    return true;
  }

  /** A disk with what this one holds now, as a snapshot or a backup would take it. */
  public synchronized SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(random.nextLong());
    copy.restore(this);
    return copy;
  }

  /** A copy for a checker, whose making leaves this disk's faults to fall as they would have. */
  public synchronized SimulatedDisk peek() {
    SimulatedDisk copy = new SimulatedDisk(0);
    copy.restore(this);
    return copy;
  }

  /** Puts back an earlier {@link #copy}. Files that were open fail from now on. */
  public synchronized void restore(SimulatedDisk copy) {
    restart(copyOf(copy.files));
  }

  /** Comes back empty. Files that were open fail from now on. */
  public synchronized void wipe() {
    restart(Map.of());
  }

  /** The bytes of the files whose names begin so, if a power cut would leave them whole. */
  public synchronized List<byte[]> durable(String prefix) {
    return durableFiles.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
        .filter(file -> files.containsKey(file.getKey()))
        .map(file -> Arrays.copyOf(file.getValue().bytes, file.getValue().synced))
        .toList();
  }

  public synchronized long usedBytes() {
    return files.values().stream().mapToLong(file -> file.size).sum();
  }

  public synchronized long writtenBytes() {
    return writtenBytes;
  }

  /** From now on, no byte counts as being in the page cache. */
  public void keepCold() {
    cold = true;
  }

  public synchronized long readBytes() {
    return readBytes;
  }

  /** How often a reader has waited for this disk. */
  public synchronized long reads() {
    return reads;
  }

  public synchronized long syncs() {
    return syncs;
  }

  public synchronized int openFiles() {
    return openFiles;
  }

  private static Map<String, Content> copyOf(Map<String, Content> files) {
    Map<String, Content> copy = new TreeMap<>(files);
    copy.replaceAll((_, file) -> file.copy());
    return copy;
  }

  private void restart(Map<String, Content> content) {
    content.values().forEach(file -> file.synced = file.size);
    for (Map<String, Content> folder : List.of(files, durableFiles)) {
      folder.clear();
      folder.putAll(content);
    }
    unsyncedNames.clear();
    changesUntilFailure = Long.MAX_VALUE;
    openFiles = 0;
    boot++;
  }

  @Override
  public synchronized List<String> list() {
    failIf(strikes(Call.OPEN), "Too many open files");
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized Output create(String name) {
    failIf(strikes(Call.OPEN), "Too many open files");
    if (!limitedPrefix.isEmpty() && name.startsWith(limitedPrefix)) {
      var alike = files.subMap(limitedPrefix, limitedPrefix + Character.MAX_VALUE).values();
      failIf(
          alike.stream().mapToLong(it -> it.size).sum() >= limitedBytes, "No space left on device");
    }
    Content file = new Content();
    changeNames(folder -> folder.put(name, file));
    return new Handle(file);
  }

  @Override
  public synchronized Optional<Input> open(String name) {
    failIf(strikes(Call.OPEN), "Too many open files");
    return Optional.ofNullable(files.get(name)).map(Handle::new);
  }

  @Override
  public synchronized void rename(String from, String to) {
    Content file = files.get(from);
    failIf(file == null, "no such file: " + from);
    changeNames(
        folder -> {
          folder.remove(from);
          folder.put(to, file);
        });
    lastChangeWasRename = true;
  }

  @Override
  public synchronized void delete(String name) {
    changeNames(folder -> folder.remove(name));
  }

  @Override
  public synchronized void syncFolder() {
    countChange();
    syncs++;
    boolean fails = strikes(Call.SYNC);
    if (fails && lastChangeWasRename && !unsyncedNames.isEmpty()) {
      unsyncedNames.removeLast();
    }
    lastChangeWasRename = false;
    failIf(fails, "Input/output error");
    unsyncedNames.forEach(change -> change.accept(durableFiles));
    unsyncedNames.clear();
  }

  @Override
  public synchronized long freeBytes() {
    return capacityBytes == Long.MAX_VALUE
        ? capacityBytes
        : Math.max(0, capacityBytes - usedBytes());
  }

  private void changeNames(Consumer<Map<String, Content>> change) {
    countChange();
    change.accept(files);
    unsyncedNames.add(change);
    lastChangeWasRename = false;
  }

  private boolean strikes(Call call) {
    return failing.contains(call) && random.nextInt(oneIn) == 0;
  }

  private void countChange() {
    failIf(changesUntilFailure-- <= 0, "Input/output error");
  }

  private static void failIf(boolean failed, String message) {
    if (failed) {
      throw new UncheckedIOException(new IOException(message));
    }
  }

  private static final class Content {
    byte[] bytes = {};
    int size;
    int synced;
    boolean syncFailed;
    boolean unreadable;

    Content copy() {
      Content copy = new Content();
      copy.bytes = Arrays.copyOf(bytes, size);
      copy.size = size;
      copy.synced = synced;
      return copy;
    }
  }

  private final class Handle implements Input, Output {
    private final Content file;
    private final int openedInBoot = boot;
    private boolean closed;

    Handle(Content file) {
      this.file = file;
      openFiles++;
    }

    private void checkOpen() {
      Invariants.check(!closed, "a closed file is not used");
      failIf(openedInBoot != boot, "the file was opened before a restart");
    }

    @Override
    public void append(byte[] bytes, int offset, int length) {
      synchronized (SimulatedDisk.this) {
        checkOpen();
        countChange();
        int fits = (int) Math.min(length, freeBytes());
        if (file.size + fits > file.bytes.length) {
          file.bytes = Arrays.copyOf(file.bytes, 2 * file.size + fits);
        }
        System.arraycopy(bytes, offset, file.bytes, file.size, fits);
        file.size += fits;
        writtenBytes += fits;
        failIf(fits < length, "No space left on device");
      }
    }

    @Override
    public void sync() {
      synchronized (SimulatedDisk.this) {
        checkOpen();
        countChange();
        syncs++;
        boolean fails = strikes(Call.SYNC);
        file.syncFailed |= fails;
        failIf(fails, "Input/output error");
        if (!file.syncFailed) {
          file.synced = file.size;
        }
      }
    }

    @Override
    public long size() {
      synchronized (SimulatedDisk.this) {
        return file.size;
      }
    }

    @Override
    public boolean isCached(long position, int length) {
      return !cold;
    }

    @Override
    public void read(Extents extents, byte[] into) {
      synchronized (SimulatedDisk.this) {
        checkOpen();
        reads++;
        failIf(file.unreadable || strikes(Call.READ), "Input/output error");
        for (int extent = 0; extent < extents.size(); extent++) {
          if (extents.end(extent) > file.size) {
            throw new UncheckedIOException(new EOFException("the file ends early"));
          }
          readBytes += extents.length(extent);
          int from = (int) extents.position(extent);
          System.arraycopy(file.bytes, from, into, extents.target(extent), extents.length(extent));
        }
      }
    }

    @Override
    public void close() {
      synchronized (SimulatedDisk.this) {
        openFiles -= closed || openedInBoot != boot ? 0 : 1;
        closed = true;
      }
    }
  }
}
