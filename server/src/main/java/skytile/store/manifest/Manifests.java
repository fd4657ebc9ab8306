package skytile.store.manifest;

import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.store.CorruptData;
import skytile.store.layer.Run;
import skytile.world.Disk;

/**
 * Decides which manifest is a shard's, and which flush files are still needed. A shard has up to
 * two manifests, its own file and its entry in the {@link FlushList}. Each is a whole state, and
 * the one with the higher {@link Manifest#sequence} counts; its own wins a tie.
 * docs/internals/storage.md says why that is safe.
 *
 * <p>Its monitor is held over every write of a manifest, so sequences rise in the order of the
 * writes. It is taken before that of any {@link ShardFiles}.
 */
public final class Manifests {
  private static final Pattern NAME =
      Pattern.compile("flush-(\\d{1,18})(\\.runs|-[ab]\\.list)(\\.draft)?");

  private final Disk disk;
  private final AtomicLong lastNumber = new AtomicLong();

  /** For each shard, the flush files that its manifests of this process may name. */
  private final Map<Integer, Set<Long>> needed = new HashMap<>();

  /**
   * The shards that this process has found, and has yet to write a manifest of. A power cut may
   * bring back an older one than was found, so they need every flush file that was there.
   */
  private final Set<Integer> unsettled = new TreeSet<>();

  /** The shards that this process has written a durable manifest of, or has deleted. */
  private final Set<Integer> settled = new HashSet<>();

  /** Empty until the node knows which shards it is meant to hold. */
  private volatile Optional<List<Integer>> expected = Optional.empty();

  private final Set<Long> inherited = new HashSet<>();
  private final Set<Long> flushFiles = new TreeSet<>();
  private final Set<String> listFiles = new TreeSet<>();
  private boolean isSurveyed;
  private long foundList;
  private long lastList;

  /** Empty while the list that was found cannot be read. */
  private Optional<Map<Integer, Manifest>> entries = Optional.empty();

  private Optional<FlushList> written = Optional.empty();

  public Manifests(Disk disk) {
    this.disk = disk;
  }

  /** Runs, flush files and lists share one sequence of numbers. */
  long nextNumber() {
    return lastNumber.incrementAndGet();
  }

  void noteNumber(long number) {
    lastNumber.accumulateAndGet(number, Math::max);
  }

  public void expect(List<Integer> shards) {
    expected = Optional.of(List.copyOf(shards));
  }

  private void survey() {
    if (isSurveyed) {
      return;
    }
    List<String> names = disk.list();
    for (String name : names) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()) {
        long number = Long.parseLong(parts.group(1));
        noteNumber(number);
        if (parts.group(2).equals(".runs")) {
          flushFiles.add(number);
        } else {
          listFiles.add(name);
          foundList = Math.max(foundList, parts.group(3) == null ? number : 0);
        }
      }
    }
    if (foundList == 0 && !flushFiles.isEmpty()) {
      foundList =
          Collections.max(flushFiles) + 1; // a list is written before any flush file, so it is lost
      noteNumber(foundList);
    }
    lastList = foundList;
    inherited.addAll(flushFiles);
    unsettled.addAll(ShardFiles.shardsAmong(names));
    isSurveyed = true;
  }

  private Map<Integer, Manifest> entries() {
    survey();
    if (entries.isEmpty()) {
      Map<Integer, Manifest> found =
          foundList == 0 ? Map.of() : FlushList.read(disk, foundList).manifests();
      found.keySet().stream().filter(shard -> !needed.containsKey(shard)).forEach(unsettled::add);
      entries = Optional.of(found);
    }
    return entries.orElseThrow();
  }

  /** The shards that have an entry, or nothing if the list cannot be read. */
  public synchronized Optional<Set<Integer>> shards() {
    try {
      return Optional.of(Set.copyOf(entries().keySet()));
    } catch (CorruptData | UncheckedIOException _) {
      return Optional.empty();
    }
  }

  /** The manifest that counts, given the shard's own. It fails if that cannot be known. */
  synchronized Optional<Manifest> newest(int shard, Optional<Manifest> own) {
    survey();
    long sequence = own.map(Manifest::sequence).orElse(0L);
    noteNumber(sequence);
    boolean isOwnNewest = own.isPresent() && entries.isEmpty() && sequence >= foundList;
    lastList = Math.max(lastList, sequence);
    try {
      return isOwnNewest
          ? own
          : Optional.ofNullable(entries().get(shard))
              .filter(entry -> entry.sequence() > sequence)
              .or(() -> own);
    } catch (CorruptData | UncheckedIOException e) {
      unsettled.add(shard);
      throw e;
    }
  }

  /** Writes a shard's own manifest, which takes the place of its entry. */
  synchronized void commit(ShardFiles files, Manifest manifest) {
    survey();
    mayNeed(files.shard(), manifest);
    files.writeManifest(manifest.numbered(lastList));
    settle(files.shard(), manifest);
    sweep();
  }

  /**
   * Gives the number of a new flush file, which is kept until {@link #doneWriting}. There is none
   * while some shard may rest on a list that cannot be read, since a new list would overrule it.
   */
  public synchronized Optional<Long> beginFlush() {
    survey();
    if (shards().isEmpty()) {
      if (!unsettled.isEmpty() || expected.filter(settled::containsAll).isEmpty()) {
        return Optional.empty();
      }
      entries = Optional.of(Map.of());
    }
    if (written.isEmpty()) {
      commit(Map.of()); // so that flush files without a list always mean that it was lost
    }
    return Optional.of(nextNumber());
  }

  /** From now on the file is deleted once no manifest can name it. */
  public synchronized void doneWriting(long number) {
    flushFiles.add(number);
    sweep();
  }

  /** Writes a list in which these shards have these manifests, whose files are all durable. */
  public synchronized void commit(Map<Integer, Manifest> flushed) {
    write(new TreeMap<>(entries()), flushed);
  }

  private void write(Map<Integer, Manifest> next, Map<Integer, Manifest> flushed) {
    long number = nextNumber();
    flushed.forEach((shard, manifest) -> next.put(shard, manifest.numbered(number)));
    FlushList list = FlushList.of(number, next);
    List<String> drafts = FlushList.names(number).stream().map(it -> it + ".draft").toList();
    listFiles.addAll(drafts);
    try {
      list.draft(disk);
      lastList = number;
      listFiles.addAll(FlushList.names(number));
      flushed.forEach(this::mayNeed);
      list.publish(disk);
      drafts.forEach(listFiles::remove);
      entries = Optional.of(next);
      written = Optional.of(list);
      flushed.forEach(this::settle);
      listFiles.removeIf(name -> !FlushList.names(number).contains(name) && discard(name));
    } finally {
      listFiles.removeIf(name -> name.endsWith(".draft") && discard(name));
    }
  }

  /**
   * Takes a shard out of the list, so that its old sections stay dead if it comes back. False if
   * the list cannot be read.
   */
  synchronized boolean forget(int shard) {
    if (shards().isEmpty()) {
      return false;
    }
    if (lastList > 0) {
      Map<Integer, Manifest> others = new TreeMap<>(entries());
      others.remove(shard);
      write(others, Map.of());
    }
    return true;
  }

  /** No manifest of the shard that counts names a file any more. */
  synchronized void deleted(int shard) {
    settle(shard, Manifest.EMPTY);
    sweep();
  }

  /** The numbers of those that take up room. */
  synchronized Set<Long> flushFiles() {
    return Set.copyOf(flushFiles);
  }

  public synchronized void scrub() {
    written.ifPresent(list -> list.mend(disk));
  }

  /** A manifest whose write fails may still be the one that survives. */
  private void mayNeed(int shard, Manifest manifest) {
    Set<Long> numbers = needed.computeIfAbsent(shard, _ -> new HashSet<>());
    manifest.runs().stream().filter(Run.Label::isSection).forEach(it -> numbers.add(it.number()));
  }

  private void settle(int shard, Manifest durable) {
    needed.remove(shard);
    mayNeed(shard, durable);
    unsettled.remove(shard);
    settled.add(shard);
  }

  private void sweep() {
    Set<Long> kept =
        new HashSet<>(unsettled.isEmpty() && entries.isPresent() ? Set.of() : inherited);
    needed.values().forEach(kept::addAll);
    flushFiles.removeIf(number -> !kept.contains(number) && discard(Sections.fileName(number)));
  }

  private boolean discard(String name) {
    try {
      disk.delete(name);
      return true;
    } catch (UncheckedIOException _) {
      return false; // it only takes up room, and the next sweep tries again
    }
  }
}
