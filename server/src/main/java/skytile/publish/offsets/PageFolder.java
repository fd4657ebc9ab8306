package skytile.publish.offsets;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import skytile.world.Disk;

/**
 * One topic's numbered pages. A change shows at once, and is held in memory until the disk has
 * taken it, so a disk that is full, hung or read-only stops no count. Any thread may use it.
 */
public final class PageFolder implements AutoCloseable {
  /**
   * What the folders of a process share.
   *
   * @param thread runs one task at a time, in order, and deals with their failures
   * @param room has a permit for each byte that may be held
   */
  public record Writer(Executor thread, Semaphore room) {}

  /** How long a page waits for room, so that a disk which is only slow sets the pace. */
  private static final Duration WAIT_FOR_ROOM = Duration.ofSeconds(5);

  private static final int NONE = Integer.MAX_VALUE;

  private final Supplier<Optional<Disk>> existing;
  private final Supplier<Disk> made;
  private final Writer writer;
  private final AtomicBoolean isQueued = new AtomicBoolean();
  private final NavigableMap<Integer, byte[]> held = new TreeMap<>();

  /** The files from this number on have yet to be deleted. */
  private int doomedFrom = NONE;

  private long deletions;

  /** The suppliers give the folder if it is there, and make it. */
  public PageFolder(Supplier<Optional<Disk>> existing, Supplier<Disk> made, Writer writer) {
    this.existing = existing;
    this.made = made;
    this.writer = writer;
  }

  /** One that stores each change in its caller's thread, and throws if that fails. */
  public static PageFolder direct(Disk disk) {
    var writer = new Writer(Runnable::run, new Semaphore(Integer.MAX_VALUE));
    return new PageFolder(() -> Optional.of(disk), () -> disk, writer);
  }

  Optional<byte[]> read(int number) {
    synchronized (this) {
      if (held.containsKey(number) || number >= doomedFrom) {
        return Optional.ofNullable(held.get(number));
      }
    }
    return existing.get().flatMap(disk -> disk.read(name(number)));
  }

  /** How many pages there are before the first that is missing. */
  int count() {
    Set<Integer> inMemory;
    int storedBelow;
    synchronized (this) {
      inMemory = Set.copyOf(held.keySet());
      storedBelow = doomedFrom;
    }
    Set<String> names = Set.copyOf(existing.get().map(Disk::list).orElse(List.of()));
    int pages = 0;
    while (inMemory.contains(pages) || (pages < storedBelow && names.contains(name(pages)))) {
      pages++;
    }
    return pages;
  }

  /** Throws if the disk has taken nothing for so long that there is no room to hold it. */
  void write(int number, byte[] page) {
    queue();
    try {
      if (!writer.room.tryAcquire(page.length, WAIT_FOR_ROOM.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new IllegalStateException("the disk takes no counts, and memory holds no more");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
    hold(number, page);
  }

  /** The same for a page that nobody will miss, so it does nothing if there is no room. */
  void offer(int number, byte[] page) {
    if (writer.room.tryAcquire(page.length)) {
      hold(number, page);
    }
  }

  /** On disk it comes before any later write, so no page of a lost history can follow that. */
  void deleteFrom(int number) {
    synchronized (this) {
      dropFrom(number);
      doomedFrom = Math.min(doomedFrom, number);
      deletions++;
    }
    queue();
  }

  /** What is held gets one more try, and is then dropped. It does not block. */
  @Override
  public void close() {
    queue();
    writer.thread.execute(() -> dropFrom(0));
  }

  private void hold(int number, byte[] page) {
    synchronized (this) {
      byte[] replaced = held.put(number, page);
      writer.room.release(replaced == null ? 0 : replaced.length);
    }
    queue();
  }

  private synchronized void dropFrom(int number) {
    Map<Integer, byte[]> dropped = held.tailMap(number);
    dropped.values().forEach(page -> writer.room.release(page.length));
    dropped.clear();
  }

  private void queue() {
    if (isQueued.compareAndSet(false, true)) {
      writer.thread.execute(
          () -> {
            isQueued.set(false);
            while (storeNext()) {}
          });
    }
  }

  private boolean storeNext() {
    int doomed;
    long deletion;
    Map.Entry<Integer, byte[]> page;
    synchronized (this) {
      doomed = doomedFrom;
      deletion = deletions;
      page = held.firstEntry();
    }
    if (doomed != NONE) {
      existing.get().ifPresent(disk -> delete(disk, name(doomed)));
      synchronized (this) {
        doomedFrom = deletion == deletions ? NONE : doomedFrom;
      }
    } else if (page != null) {
      made.get().write(name(page.getKey()), page.getValue());
      synchronized (this) {
        writer.room.release(
            held.remove(page.getKey(), page.getValue()) ? page.getValue().length : 0);
      }
    }
    return doomed != NONE || page != null;
  }

  private static void delete(Disk disk, String first) {
    disk.list().stream().filter(it -> it.compareTo(first) >= 0).forEach(disk::delete);
    disk.syncFolder();
  }

  private static String name(int number) {
    return "counts-" + Long.toString(10_000_000_000L + number).substring(1);
  }
}
