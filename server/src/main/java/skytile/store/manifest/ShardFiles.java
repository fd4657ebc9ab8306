package skytile.store.manifest;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import skytile.save.ledger.Lineage;
import skytile.store.CorruptData;
import skytile.store.index.Caches;
import skytile.store.index.RunFile;
import skytile.store.layer.PackedRun;
import skytile.store.layer.Run;
import skytile.store.migration.runs.PlainRun;
import skytile.store.write.Tuning;
import skytile.world.Disk;

/**
 * One shard's files, shared by its open store and any replacement. A run is durable before a
 * manifest names it, and is deleted only once a durable manifest does not. A manifest whose write
 * failed may still be the one that survives, so a failure deletes no finished run.
 *
 * <p>A long copy lists its finished runs in a progress file, which has a manifest's form. They are
 * kept until a manifest has reached the copy's position, or another copy begins.
 */
public final class ShardFiles {
  private static final Pattern NAME =
      Pattern.compile("shard-(\\d{1,9})(?:\\.manifest|-(\\d{1,18})\\.run)");

  private final Disk disk;
  private final int shard;
  private final Tuning tuning;
  private final UpkeepSpace room;
  private final Manifests manifests;
  private final Sections sections;
  private final Caches caches;
  private final FirstListing firstListing;
  private final String manifestName;
  private final String progressName;

  // Guarded by this.
  private final Set<Long> onDisk = new HashSet<>();
  private final Set<Long> writing = new HashSet<>();

  private boolean hasManifest;

  /** Its own manifest, while a power cut could still take that away. */
  private Optional<Manifest> unproven = Optional.empty();

  private boolean surveyed;
  private Optional<Manifest> progress = Optional.empty();

  public ShardFiles(
      Disk disk,
      int shard,
      Tuning tuning,
      UpkeepSpace room,
      Manifests manifests,
      Sections sections,
      Caches caches,
      FirstListing firstListing) {
    this.firstListing = firstListing;
    this.caches = caches;
    this.manifests = manifests;
    this.sections = sections;
    this.room = room;
    this.disk = disk;
    this.shard = shard;
    this.tuning = tuning;
    manifestName = String.format(Locale.ROOT, "shard-%04d.manifest", shard);
    progressName = String.format(Locale.ROOT, "shard-%04d.copy", shard);
  }

  public static List<Integer> shardsAmong(List<String> names) {
    return parse(names).stream().map(ShardFiles::shardOf).distinct().sorted().toList();
  }

  /** The durable names of each shard's manifest and runs. */
  static Map<Integer, List<String>> list(Disk disk) {
    // A crash may have come between renaming a manifest and syncing the folder.
    disk.syncFolder();
    return parse(disk.list()).stream()
        .collect(
            Collectors.groupingBy(
                ShardFiles::shardOf, Collectors.mapping(MatchResult::group, Collectors.toList())));
  }

  private static List<MatchResult> parse(List<String> names) {
    return names.stream()
        .map(NAME::matcher)
        .filter(name -> name.matches())
        .map(name -> name.toMatchResult())
        .toList();
  }

  private static int shardOf(MatchResult name) {
    return Integer.parseInt(name.group(1));
  }

  public int shard() {
    return shard;
  }

  public Tuning tuning() {
    return tuning;
  }

  public Caches caches() {
    return caches;
  }

  public UpkeepSpace room() {
    return room;
  }

  /** Its monitor guards the shard's runs and its synced position. */
  public Manifests manifests() {
    return manifests;
  }

  /** Learns which files are there. */
  public synchronized void survey() {
    List<String> names =
        surveyed ? list(disk).getOrDefault(shard, List.of()) : firstListing.of(shard);
    onDisk.clear();
    hasManifest = false;
    for (MatchResult name : parse(names)) {
      if (name.group(2) == null) {
        hasManifest = true;
      } else {
        long number = Long.parseLong(name.group(2));
        onDisk.add(number);
        manifests.noteNumber(number);
      }
    }
    if (!surveyed) {
      progress = readProgress();
      surveyed = true;
    }
  }

  /** One that cannot be read only makes the copy start again. */
  private Optional<Manifest> readProgress() {
    try {
      return disk.read(progressName).map(bytes -> Manifest.decode(shard, bytes));
    } catch (CorruptData | UncheckedIOException _) {
      return Optional.empty();
    }
  }

  public synchronized Optional<Manifest> progress() {
    return progress;
  }

  public synchronized void record(Manifest copied) {
    progress = Optional.of(copied);
    disk.write(progressName, copied.encode(shard));
  }

  /** The finished runs of a copy as of this position, if all open. They count as being written. */
  synchronized List<Run.Label> adopt(Lineage asOf) {
    List<Run.Label> labels =
        progress
            .filter(it -> it.position().equals(asOf) && it.isOneLevelFromItsStart())
            .map(Manifest::runs)
            .orElse(List.of());
    try {
      open(labels).forEach(Run::release);
    } catch (CorruptData | UncheckedIOException _) {
      labels = List.of();
    }
    if (labels.isEmpty()) {
      dropProgress();
    }
    labels.forEach(label -> writing.add(label.number()));
    return labels;
  }

  private synchronized void dropOvertakenProgress(Lineage reached) {
    if (progress.isPresent() && reached.exposureId() >= progress.get().position().exposureId()) {
      try {
        dropProgress();
      } catch (UncheckedIOException _) {
        // It only keeps files, and the next sweep tries again.
      }
    }
  }

  private void dropProgress() {
    if (progress.isPresent()) {
      disk.delete(progressName);
      progress = Optional.empty();
    }
  }

  private synchronized boolean isRecorded(long number) {
    return progress.stream()
        .flatMap(it -> it.runs().stream())
        .anyMatch(it -> it.number() == number);
  }

  public Manifest recover() {
    Optional<Manifest> own;
    synchronized (this) {
      survey();
      own = readOwnManifest();
      unproven = own;
    }
    return manifests.newest(shard, own).orElse(Manifest.EMPTY);
  }

  /** The one that counts. */
  public Optional<Manifest> readManifest() {
    return manifests.newest(shard, readOwnManifest());
  }

  /** Whether any exposure of the shard has been stored here, readable or not. */
  public boolean isHeld() {
    try {
      return readManifest().filter(it -> it.position().exposureId() > 0).isPresent();
    } catch (CorruptData | UncheckedIOException _) {
      return true;
    }
  }

  public synchronized Optional<Manifest> readOwnManifest() {
    Optional<Manifest> own = disk.read(manifestName).map(bytes -> Manifest.decode(shard, bytes));
    if (own.isEmpty() && (hasManifest || !onDisk.isEmpty())) {
      throw new CorruptData(manifestName + " is missing");
    }
    return own;
  }

  public void commit(Manifest manifest) {
    manifests.commit(this, manifest);
  }

  synchronized void writeManifest(Manifest manifest) {
    unproven = Optional.of(manifest);
    disk.write(manifestName, manifest.encode(shard));
    unproven = Optional.empty();
    hasManifest = true;
  }

  /**
   * Deletes what a crash left over. The manifest that was found may be one whose sync failed, so it
   * is written anew first, unless only the deletion can make room for that.
   */
  public void tidy(Manifest found) {
    if (unused(found).isEmpty()) {
      return;
    }
    try {
      commit(found);
    } catch (UncheckedIOException _) {
      if (!room.isExhausted()) {
        return;
      }
    }
    sweep(found);
  }

  /** The same for an open shard, whose last manifest may have failed and yet name those runs. */
  public void clearLeftovers(Manifest present) {
    if (!unused(present).isEmpty()) {
      commit(present);
      sweep(present);
    }
  }

  /** Deletes the runs that this manifest, which is durable, has no use for. */
  public void sweep(Manifest manifest) {
    dropOvertakenProgress(manifest.position());
    unused(manifest).stream().sorted().forEach(this::discard);
  }

  private synchronized Set<Long> unused(Manifest manifest) {
    Set<Long> unused = new HashSet<>(onDisk);
    unused.removeAll(writing);
    progress.ifPresent(it -> it.runs().forEach(run -> unused.remove(run.number())));
    manifest.runs().forEach(run -> unused.remove(run.number()));
    return unused;
  }

  private void discard(long number) {
    try {
      disk.delete(runName(number));
    } catch (UncheckedIOException _) {
      // The file only takes up room, and the next sweep tries again.
      return;
    }
    synchronized (this) {
      onDisk.remove(number);
    }
  }

  /** A number for a run, whose file no sweep deletes until {@link #doneWriting}. */
  public synchronized long reserveNumber() {
    if (onDisk.isEmpty()) {
      // So that runs without a manifest always mean that it was lost. Any entry outranks an empty
      // one.
      (hasManifest ? unproven : Optional.of(Manifest.EMPTY)).ifPresent(this::writeManifest);
    }
    long number = manifests.nextNumber();
    onDisk.add(number);
    writing.add(number);
    return number;
  }

  /** No sweep deletes this run either, until {@link #doneWriting}. */
  public synchronized void keep(long number) {
    writing.add(number);
  }

  public Disk.Output create(long number) {
    return disk.create(runName(number));
  }

  public Optional<Disk.Input> read(long number) {
    return disk.open(runName(number));
  }

  /** A run stays if it may have been offered to a manifest, or a copy has recorded it. */
  public void doneWriting(long number, boolean offered) {
    synchronized (this) {
      writing.remove(number);
    }
    if (!offered && !isRecorded(number)) {
      discard(number);
    }
  }

  /** Opens runs that were just written, once their names are durable too. */
  List<Run> openNew(List<Run.Label> labels) {
    disk.syncFolder();
    return open(labels);
  }

  /** Opens all or none. */
  public List<Run> open(List<Run.Label> labels) {
    List<Run> runs = new ArrayList<>();
    try {
      labels.forEach(label -> runs.add(open(label)));
    } catch (RuntimeException e) {
      runs.forEach(Run::release);
      throw e;
    }
    return List.copyOf(runs);
  }

  public Run open(Run.Label label) {
    String name =
        label.isSection()
            ? "the section of shard " + shard + " in " + Sections.fileName(label.number())
            : runName(label.number());
    return open(new RunFile(name, opener(label, sections), new AtomicBoolean(), caches), label);
  }

  /**
   * The caller holds the run, and must {@link Run#release} it. A section is not read yet: a node
   * has thousands, and one that is damaged must not keep its shard shut.
   */
  public static Run open(RunFile file, Run.Label label) {
    try {
      if (label.isSection()) {
        if (file.size() != label.bytes()) {
          file.markDamaged();
        }
        return new PackedRun(label, file);
      }
      if (label.format() == PlainRun.FORMAT) {
        return new PlainRun(label, file, Run.footer(file, label));
      }
      PackedRun run = new PackedRun(label, file);
      run.sky();
      return run;
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Opens a run a second time, since what is held open would hide damage until the next start. */
  public void reopen(Run run) {
    Run again = open(run.file.reopened(opener(run.label(), new Sections(disk))), run.label());
    try {
      again.sky();
    } finally {
      again.release();
    }
  }

  private Supplier<Optional<Disk.Input>> opener(Run.Label label, Sections among) {
    return () ->
        label.isSection() ? Optional.of(among.open(label)) : disk.open(runName(label.number()));
  }

  /** Its runs go first, to make room. A power cut on the way leaves it whole, corrupt or gone. */
  public void deleteAll() {
    synchronized (manifests) {
      synchronized (this) {
        survey();
        dropProgress();
        onDisk.stream().sorted().forEach(number -> disk.delete(runName(number)));
        disk.syncFolder();
        if (manifests.forget(shard)) {
          disk.delete(manifestName);
        } else {
          commit(Manifest.EMPTY); // a tombstone, which outranks any entry that the list may have
        }
        survey();
        manifests.deleted(shard);
      }
    }
  }

  private String runName(long number) {
    return String.format(Locale.ROOT, "shard-%04d-%08d.run", shard, number);
  }
}
