package skytile.mirror;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Charter;
import skytile.exposure.ContentHash;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Slice;
import skytile.limit.MemoryShare;
import skytile.publish.feed.ExposureFiles;
import skytile.publish.feed.Feed;
import skytile.save.access.HeldExposures;
import skytile.save.access.HeldExposures.Held;
import skytile.save.access.Slicer;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.RowQuery;
import skytile.save.ledger.Stored;
import skytile.save.register.RegisterStore;
import skytile.wire.Wire;
import skytile.world.BoundedCache;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * The exposure files on a mirror's disk. They are its tiles' write-ahead log, and the feed for the
 * mirrors that follow it. A name holds the content hash or the digest, so a file of a history that
 * was given up is never taken for another's. The control thread owns this.
 */
final class MirrorFiles implements ExposureFiles, HeldExposures {
  private static final Logger LOG = LoggerFactory.getLogger(MirrorFiles.class);
  private static final Pattern NAME = Pattern.compile("\\d{11}-.*");
  private static final Pattern DECISION = Pattern.compile("(\\d{11})-(\\p{XDigit}{32})\\.decision");
  private static final int ID_DIGITS = 11;
  private static final int FILES_BETWEEN_GAPS = 4;
  private static final Duration LONG_POLL = Duration.ofSeconds(1);
  private static final long CACHE_BYTES = MemoryShare.FILE_CACHE.bytes();

  /** With less free space than this, only the files that the tiles still need are kept. */
  private static final long RESERVE_BYTES = 4L << 30;

  /**
   * A file that has failed every read for this long counts as absent, though it stays. One that
   * fails its check on a second read does so at once.
   */
  private static final Duration LASTING = Duration.ofSeconds(15);

  private final World world;
  private final Disk disk;
  private final DiskWrites writes;
  private final MirrorRegister register;
  private final NavigableSet<String> names = new TreeSet<>();
  private final Map<String, Long> failingSinceNanos = new HashMap<>();
  private final Set<String> unreadable = new HashSet<>();
  private final BoundedCache<String, byte[]> recent = new BoundedCache<>(CACHE_BYTES);
  private Optional<ExposureRecord> undecided = Optional.empty();

  /** Blocks while it lists the disk. */
  MirrorFiles(World world, Disk disk, DiskWrites writes, MirrorRegister register) {
    this.world = world;
    this.disk = disk;
    this.writes = writes;
    this.register = register;
    disk.list().stream().filter(NAME.asMatchPredicate()).forEach(names::add);
  }

  /** Takes rows that match their hash, and offers them to other mirrors at once. */
  CompletableFuture<Void> putRows(ExposureRecord exposure, byte[] file) {
    CompletableFuture<Void> written = put(name(exposure), file);
    undecided = Optional.of(exposure);
    register.watch().signal();
    return written;
  }

  CompletableFuture<Void> putDecision(DecidedExposure exposure, byte[] file) {
    return put(name(exposure), file);
  }

  private CompletableFuture<Void> put(String name, byte[] file) {
    recent.put(name, file, file.length);
    return writes
        .persist(() -> disk.write(name, file))
        .thenRun(
            () -> {
              names.add(name);
              unreadable.remove(name);
            });
  }

  @Override
  public CompletableFuture<List<Held>> next(
      long after, Lineage within, int maxExposures, int maxDetections) {
    return register
        .rows()
        .read(RowQuery.between(after, within.exposureId(), maxExposures))
        .thenApply(
            exposures -> {
              List<Held> batch = new ArrayList<>();
              long detections = 0;
              for (DecidedExposure next : exposures) {
                detections += next.exposure().bulk();
                if (!holds(next) || (!batch.isEmpty() && detections > maxDetections)) {
                  break;
                }
                batch.add(held(next, () -> readRows(next), rows -> readDecision(next, rows)));
              }
              return batch;
            });
  }

  Held held(
      DecidedExposure entry,
      Supplier<CompletableFuture<Exposure>> rows,
      Function<Exposure, CompletableFuture<Decision>> decision) {
    Charter charter = register.charter();
    return new Held(
        Lineage.of(entry),
        entry.exposure().bulk(),
        charter.shards(),
        () ->
            rows.get()
                .thenCompose(
                    read ->
                        decision
                            .apply(read)
                            .thenApplyAsync(it -> Slicer.cut(charter, read, it), world.workers())));
  }

  private CompletableFuture<Exposure> readRows(DecidedExposure entry) {
    return rows(entry.exposure())
        .thenApplyAsync(file -> ExposureFile.decodeRows(bytes(file)), world.workers());
  }

  private CompletableFuture<Decision> readDecision(DecidedExposure entry, Exposure rows) {
    return Futures.on(world.loop(), () -> decision(entry, () -> rows))
        .thenApplyAsync(file -> ExposureFile.decodeDecision(bytes(file)), world.workers());
  }

  /**
   * Blocks, and gives each shard's slice, unless a file is absent. Damage is {@link
   * Wire.Malformed}.
   */
  static Optional<List<Optional<Slice>>> slices(Disk disk, Charter charter, DecidedExposure entry) {
    ExposureRecord exposure = entry.exposure();
    return disk.read(name(exposure))
        .map(file -> checked(exposure, ExposureFile.decodeRows(file)))
        .flatMap(
            rows ->
                disk.read(name(entry))
                    .map(file -> checked(exposure, rows, ExposureFile.decodeDecision(file)))
                    .map(decision -> Slicer.cut(charter, rows, decision)));
  }

  /** Throws {@link Wire.Malformed} unless they are the rows that the record names. */
  static Exposure checked(ExposureRecord exposure, Exposure rows) {
    if (rows.id() != exposure.id() || !ContentHash.of(rows).equals(exposure.hash())) {
      throw new Wire.Malformed("the rows of exposure " + exposure.id() + " fail their hash");
    }
    return rows;
  }

  /** Throws {@link Wire.Malformed} unless it is the decision that the record names. */
  static Decision checked(ExposureRecord exposure, Exposure rows, Decision decision) {
    if (decision.objectIds().length != rows.size()
        || exposure.decision().filter(hash -> !hash.names(rows, decision)).isPresent()) {
      throw new Wire.Malformed(
          "exposure " + rows.id() + " came with another decision than its own");
    }
    return decision;
  }

  private static byte[] bytes(Stored file) {
    if (file instanceof Stored.Held(byte[] bytes)) {
      return bytes;
    }
    throw new Unavailable("an exposure's file has just been found unreadable");
  }

  /**
   * The first gap past this exposure. An upstream that is itself catching up can give that before
   * it can give the present. Each gap costs a run in every shard, so those with few files between
   * them count as one.
   *
   * @param areAllWanted makes all gaps count as one, since they may open faster than they are
   *     filled
   */
  CompletableFuture<Lineage> gapEnd(long after, Lineage now, boolean areAllWanted) {
    return register
        .rows()
        .read(RowQuery.between(after, now.exposureId(), RegisterStore.PAGE_ROWS))
        .thenApply(
            exposures -> {
              int gapRows = 1;
              for (int row = 1;
                  row < exposures.size() && (areAllWanted || row < gapRows + FILES_BETWEEN_GAPS);
                  row++) {
                gapRows = holds(exposures.get(row)) ? gapRows : row + 1;
              }
              if (exposures.isEmpty() || gapRows + FILES_BETWEEN_GAPS > RegisterStore.PAGE_ROWS) {
                return now;
              }
              return Lineage.of(exposures.get(gapRows - 1));
            });
  }

  private boolean holds(DecidedExposure exposure) {
    return holds(name(exposure.exposure())) && holds(name(exposure));
  }

  private boolean holds(String name) {
    return names.contains(name) && !unreadable.contains(name);
  }

  @Override
  public CompletableFuture<Optional<ExposureRecord>> awaitSaved(long after) {
    Supplier<Optional<ExposureRecord>> coming = () -> undecided.filter(it -> it.id() > after);
    return register
        .watch()
        .until(() -> register.end().exposureId() > after || coming.get().isPresent(), LONG_POLL)
        .thenCompose(_ -> register.rows().records(RowQuery.between(after, Long.MAX_VALUE, 1)))
        .thenApply(next -> next.stream().findFirst().or(coming));
  }

  @Override
  public CompletableFuture<Stored> rows(ExposureRecord exposure) {
    return read(
        exposure.id(), name(exposure), file -> checked(exposure, ExposureFile.decodeRows(file)));
  }

  @Override
  public CompletableFuture<Stored> decision(DecidedExposure exposure) {
    byte[] cached = recent.get(name(exposure));
    if (cached != null) {
      return CompletableFuture.completedFuture(new Stored.Held(cached));
    }
    return rows(exposure.exposure())
        .thenCompose(
            rows ->
                rows instanceof Stored.Held(byte[] file)
                    ? decision(exposure, () -> ExposureFile.decodeRows(file))
                    : CompletableFuture.completedFuture(rows));
  }

  private CompletableFuture<Stored> decision(DecidedExposure entry, Supplier<Exposure> rows) {
    return read(
        entry.id(),
        name(entry),
        file -> checked(entry.exposure(), rows.get(), ExposureFile.decodeDecision(file)));
  }

  /** A checksum shows that a file is whole, and the check that it is the right file. */
  private CompletableFuture<Stored> read(long id, String name, Consumer<byte[]> check) {
    byte[] cached = recent.get(name);
    if (cached != null) {
      return CompletableFuture.completedFuture(new Stored.Held(cached));
    }
    if (!holds(name)) {
      String next = names.ceiling(prefix(id + 1));
      long through = next == null ? register.end().exposureId() : idOf(next) - 1;
      return CompletableFuture.completedFuture(new Stored.Gone(through));
    }
    Supplier<byte[]> checked =
        () -> {
          byte[] bytes = disk.read(name).orElseThrow();
          check.accept(bytes);
          return bytes;
        };
    return CompletableFuture.supplyAsync(checked, world.readers())
        .exceptionallyAsync(_ -> checked.get(), world.readers()) // one wrong read proves nothing
        .handleAsync(
            (bytes, failure) -> {
              if (failure != null) {
                throw failed(name, Futures.cause(failure));
              }
              failingSinceNanos.remove(name);
              return new Stored.Held(bytes);
            },
            world.loop());
  }

  private Unavailable failed(String name, Throwable why) {
    long since = failingSinceNanos.computeIfAbsent(name, _ -> world.loop().nanoTime());
    if ((why instanceof Wire.Malformed || world.loop().hasPassed(LASTING, since))
        && unreadable.add(name)) {
      LOG.warn(
          "the file {} cannot be read, so the mirror does without it: {}", name, why.toString());
    }
    return new Unavailable("the file " + name + " cannot be read: " + why);
  }

  /**
   * Deletes the oldest files beyond a budget.
   *
   * @param synced every shard has this exposure on disk; no later file is deleted
   */
  CompletableFuture<Void> prune(long synced, long keptBytes) {
    RowQuery newest = RowQuery.latest(synced, names.size());
    return CompletableFuture.supplyAsync(
            () -> lastBeyond(newest, disk.freeBytes() < RESERVE_BYTES ? 0 : keptBytes),
            world.background())
        .thenApplyAsync(this::forget, world.loop())
        .thenAcceptAsync(old -> old.forEach(disk::delete), world.background());
  }

  private long lastBeyond(RowQuery newest, long keptBytes) {
    long bytes = 0;
    long through = newest.through();
    for (DecidedExposure row : register.store().exposures(newest).reversed()) {
      bytes += Feed.rowsBytes(row.exposure()) + Feed.decisionBytes(row.exposure());
      if (bytes > keptBytes) {
        break;
      }
      through = row.id() - 1;
    }
    return through;
  }

  private List<String> forget(long through) {
    List<String> old = List.copyOf(names.headSet(prefix(through + 1)));
    for (String name : old) {
      names.remove(name);
      unreadable.remove(name);
      failingSinceNanos.remove(name);
    }
    return old;
  }

  private static String name(ExposureRecord exposure) {
    HexFormat hex = HexFormat.of();
    ContentHash hash = exposure.hash();
    return prefix(exposure.id())
        + hex.toHexDigits(hash.high())
        + hex.toHexDigits(hash.low())
        + ".rows";
  }

  private static String name(DecidedExposure exposure) {
    return prefix(exposure.id()) + exposure.digest() + ".decision";
  }

  /** The position that a decision's file leads to. Empty for any other name. */
  static Optional<Lineage> decisionIn(String name) {
    return Optional.of(DECISION.matcher(name))
        .filter(Matcher::matches)
        .map(parts -> Lineage.of(idOf(name), HistoryDigest.parse(parts.group(2))));
  }

  private static String prefix(long id) {
    return String.format(Locale.ROOT, "%011d-", id);
  }

  private static long idOf(String name) {
    return Long.parseLong(name.substring(0, ID_DIGITS));
  }
}
