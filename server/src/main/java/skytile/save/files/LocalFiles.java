package skytile.save.files;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Duty;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.cluster.Timeouts;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.save.files.FileFolder.Copy;
import skytile.world.BoundedCache;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.Network.Lane;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * The exposure files on this node. A file is <em>held</em> once it is synced. One that then fails
 * to be read is <em>suspect</em>: it stays, but is not vouched for until it has been written anew.
 * One that an earlier process left is <em>unchecked</em>, and not held until it has been read. Only
 * {@link #removeThrough} takes a file away. The control thread owns this, and completes its
 * futures.
 */
public final class LocalFiles {
  /**
   * Asks a node to sync a file. The answer is its receipt.
   *
   * @param isLogged whether its exposure is saved already, so that it may use the disk's reserve
   */
  public record PutFile(FileName name, byte[] bytes, boolean isLogged) implements Request<Boolean> {
    /** Also a small one: a burst of them needs a wide window, and must not hold up heartbeats. */
    @Override
    public Lane lane() {
      return Lane.SAVING;
    }
  }

  /** Asks which of these files a node has. */
  public record FindFiles(List<FileName> names) implements Request<FoundFiles> {}

  /**
   * The answer.
   *
   * @param readable those that it can send
   * @param unreadable those whose last read failed, which may be intact all the same
   */
  public record FoundFiles(List<FileName> readable, List<FileName> unreadable) {
    public static final FoundFiles NONE = new FoundFiles(List.of(), List.of());
  }

  /**
   * Asks a node for a file's bytes.
   *
   * @param canWait whether it only refills a voter, so that no alert waits for it
   */
  public record GetFile(FileName name, boolean canWait) implements Request<byte[]> {
    @Override
    public Lane lane() {
      return canWait ? Lane.QUERIES : Lane.SAVING;
    }
  }

  /** A write that is waiting or running, and all who have asked for it. */
  private record Write(byte[] bytes, CompletableFuture<Boolean> synced, List<Requester> askers) {}

  private static final Logger LOG = LoggerFactory.getLogger(LocalFiles.class);
  private static final long CACHE_BYTES = MemoryShare.FILE_CACHE.bytes();

  /** With this much waiting for the disk, more is refused. */
  private static final long MAX_WRITING_BYTES = MemoryShare.FILES_BEING_WRITTEN.bytes();

  private static final int WRITES_AT_ONCE = 8;

  /** An exposure's two files. A vote, or a file that is needed, waits behind all that has begun. */
  private static final int SLOW_WRITES_AT_ONCE = 2;

  /** What a file costs beside its bytes, in the cache, in the scrub and on a link. */
  public static final int OVERHEAD_BYTES = 4096;

  private final int self;
  private final World world;
  private final FileFolder folder;
  private final Duty reading;
  private final FileRoom room;
  private final FileSettings settings;
  private final IntSupplier goOns;
  private final NavigableMap<FileName, Copy> copies = new TreeMap<>();

  /** For each suspect file, whether its last read succeeded. */
  private final Map<FileName, Boolean> suspects = new HashMap<>();

  /** When each read that somebody waits for was asked for. */
  private final Map<Object, Long> readsSinceNanos = new HashMap<>();

  private final Set<FileName> unchecked = new HashSet<>();

  /** Files whose writes failed. They may be on the disk all the same. */
  private final Set<Copy> strays = new LinkedHashSet<>();

  private final Map<FileName, Write> writing = new HashMap<>();
  private final Limiter turns = new Limiter("files being written", WRITES_AT_ONCE);
  private final BoundedCache<FileName, byte[]> recent = new BoundedCache<>(CACHE_BYTES);
  private final List<BiConsumer<FileName, byte[]>> arrivalListeners = new ArrayList<>();
  private boolean isOpen;
  private boolean isTending;
  private boolean isRemoving;
  private long slowNanos;
  private int putsUnderWay;
  private long putNanos;
  private long writingBytes;
  private long damageFound;
  private FileName scrubbed = FileName.past(0);
  private long scrubCreditBytes;

  /**
   * Answers for the files, once {@link #tend} has opened their folder.
   *
   * @param goOns how often an operator has gone on, which new files are labelled with
   */
  public LocalFiles(World world, Peers peers, Disk disk, FileSettings settings, IntSupplier goOns) {
    this.self = peers.self();
    this.world = world;
    this.folder = new FileFolder(disk);
    this.reading = peers.duties().add(Duty.Kind.DISK, "read exposure files");
    Duty storing = peers.duties().add(Duty.Kind.DISK, "write exposure files");
    this.room = new FileRoom(world, folder, new WriteProbe(disk), settings, storing);
    this.settings = settings;
    this.goOns = goOns;
    this.slowNanos = world.loop().nanoTime() - Timeouts.SLOW.toNanos();
    this.putNanos = slowNanos;
    peers.handleWhileWanted(
        PutFile.class, (put, asker) -> Futures.on(world.loop(), () -> put(put, asker)));
    peers.handleOnLoop(
        FindFiles.class, ask -> isOpen ? completedFuture(find(ask.names())) : notOpen());
    // Old files that a peer catches up on must not push the newest out of the cache.
    peers.handleOnLoop(GetFile.class, get -> read(get.name(), false));
  }

  /** Calls back with each file that is sent here, before it is synced. */
  public void onArrival(BiConsumer<FileName, byte[]> listener) {
    arrivalListeners.add(listener);
  }

  public boolean isOpen() {
    return isOpen;
  }

  /** Whether the file is synced here, and neither suspect nor unchecked. */
  public boolean holds(FileName name) {
    return copies.containsKey(name) && !suspects.containsKey(name) && !isUnchecked(name);
  }

  public boolean isUnchecked(FileName name) {
    return unchecked.contains(name);
  }

  /** Reads an unchecked file, which is then held or suspect. */
  public CompletableFuture<?> check(FileName name) {
    return check(Objects.requireNonNull(copies.get(name)), world.files());
  }

  /** Whether its bytes can probably be had here. */
  public boolean canRead(FileName name) {
    return (copies.containsKey(name) && suspects.getOrDefault(name, true) && !readsHang())
        || recent.get(name) != null;
  }

  /** Rises whenever a held file becomes suspect. */
  public long damageFound() {
    return damageFound;
  }

  public FileRoom room() {
    return room;
  }

  /** Whether the disk is slow, and has just now been sent a file that wants a receipt. */
  public boolean isSlowAndAsked() {
    return isSlow() && (putsUnderWay > 0 || !world.loop().hasPassed(Timeouts.ANSWER, putNanos));
  }

  /** Whether a write has lately taken long. */
  public boolean isSlow() {
    return !world.loop().hasPassed(Timeouts.SLOW, slowNanos);
  }

  private FoundFiles find(List<FileName> names) {
    return new FoundFiles(
        names.stream().filter(this::canRead).toList(),
        names.stream().filter(name -> copies.containsKey(name) && !canRead(name)).toList());
  }

  private CompletableFuture<Boolean> put(PutFile put, Requester asker) {
    CompletableFuture<Boolean> synced = write(put, asker);
    putsUnderWay++;
    Futures.whenDone(
        synced,
        () -> {
          putsUnderWay--;
          putNanos = world.loop().nanoTime();
        });
    remember(put.name(), put.bytes());
    arrivalListeners.forEach(listener -> listener.accept(put.name(), put.bytes()));
    return synced;
  }

  /** Syncs the file, even if it is held: that copy may have rotted unnoticed. */
  public CompletableFuture<Boolean> write(FileName name, byte[] bytes) {
    return write(new PutFile(name, bytes, false), () -> false);
  }

  private CompletableFuture<Boolean> write(PutFile put, Requester asker) {
    FileName name = put.name();
    byte[] bytes = put.bytes();
    Write underWay = writing.get(name);
    if (underWay != null) {
      underWay.askers().add(asker);
      return underWay.synced();
    }
    if (!isOpen) {
      return notOpen();
    }
    if (name.kind() != FileName.Kind.DECISIONS && room.isAtReserve() && !put.isLogged()) {
      return Futures.unavailable("the disk of node " + self + " is full, but for its reserve");
    }
    if (writingBytes >= MAX_WRITING_BYTES) {
      return Futures.unavailable("the disk of node " + self + " is far behind");
    }
    boolean isNew = !copies.containsKey(name);
    boolean readsBack = !suspects.isEmpty();
    Copy copy = copies.getOrDefault(name, new Copy(name, goOns.getAsInt()));
    CompletableFuture<Boolean> synced = new CompletableFuture<>();
    List<Requester> askers = new ArrayList<>(List.of(asker));
    writing.put(name, new Write(bytes, synced, askers));
    writingBytes += bytes.length;
    AtomicBoolean hasBegun = new AtomicBoolean();
    Runnable end =
        () -> {
          writing.remove(name);
          writingBytes -= bytes.length;
        };
    Futures.listen(
        world.loop(),
        turns.run(
            isSlow() ? WRITES_AT_ONCE / SLOW_WRITES_AT_ONCE : 1,
            0,
            world.loop(),
            () ->
                askers.stream().allMatch(Requester::hasLeft)
                    ? Futures.unavailable("its sender had left")
                    : timed(
                        () -> {
                          hasBegun.set(true);
                          room.watch(bytes.length, () -> folder.write(copy, bytes, isNew));
                          if (readsBack) {
                            readBack(copy);
                          }
                        })),
        _ -> {
          end.run();
          room.take(isNew ? bytes.length : 0);
          copies.put(name, copy);
          suspects.remove(name);
          unchecked.remove(name);
          synced.complete(true);
        },
        failure -> {
          end.run();
          strays.add(copy);
          if (copies.containsKey(name) && hasBegun.get()) {
            unchecked.remove(name);
            suspects.putIfAbsent(name, true); // its name may no longer be durable
          }
          synced.completeExceptionally(
              new Unavailable(
                  "node %s cannot write %s: %s".formatted(self, name, failure.getMessage())));
        });
    return synced;
  }

  /**
   * While some file is suspect, the fault may be with the disk, and then a new copy is no better.
   */
  private void readBack(Copy copy) {
    try {
      var _ = folder.read(copy);
      reading.succeeded();
    } catch (UncheckedIOException | Unavailable e) {
      reading.failed(String.valueOf(e.getMessage()));
      throw e;
    }
  }

  private CompletableFuture<Void> timed(Runnable write) {
    long startNanos = world.loop().nanoTime();
    return CompletableFuture.runAsync(write, world.files())
        .whenCompleteAsync(
            (_, _) -> {
              if (world.loop().hasPassed(QuorumWrites.HEDGE_AFTER, startNanos)) {
                slowNanos = world.loop().nanoTime();
              }
            },
            world.loop());
  }

  /** Empty if the file has yet to come. One that has may be on its way to the disk, or fail. */
  Optional<CompletableFuture<byte[]>> readIfArrived(FileName name) {
    Write underWay = writing.get(name);
    if (underWay != null) {
      return Optional.of(completedFuture(underWay.bytes()));
    }
    return copies.containsKey(name) || canRead(name) ? Optional.of(read(name)) : Optional.empty();
  }

  CompletableFuture<byte[]> read(FileName name) {
    return read(name, true);
  }

  private CompletableFuture<byte[]> read(FileName name, boolean caches) {
    byte[] cached = recent.get(name);
    Copy copy = copies.get(name);
    if (cached != null) {
      return completedFuture(cached);
    }
    return copy == null
        ? Futures.unavailable("node " + self + " lacks " + name)
        : readInTime(copy, caches);
  }

  /** A read that hangs proves nothing about the file, so it only sends the caller to a peer. */
  private CompletableFuture<byte[]> readInTime(Copy copy, boolean caches) {
    String hang = "the disk of node " + self + " does not answer reads";
    if (readsHang()) {
      return Futures.unavailable(hang);
    }
    Object read = new Object();
    readsSinceNanos.put(read, world.loop().nanoTime());
    CompletableFuture<byte[]> bytes =
        check(copy, world.files()).thenApply(it -> caches ? remember(copy.name(), it) : it);
    Futures.whenDone(bytes, () -> readsSinceNanos.remove(read));
    return Futures.within(world.loop(), Timeouts.SLOW, bytes.copy(), () -> hang);
  }

  private boolean readsHang() {
    return readsSinceNanos.values().stream()
        .anyMatch(since -> world.loop().hasPassed(Timeouts.SLOW, since));
  }

  byte[] remember(FileName name, byte[] bytes) {
    recent.put(name, bytes, (long) bytes.length + OVERHEAD_BYTES);
    return bytes;
  }

  private CompletableFuture<byte[]> check(Copy copy, Executor threads) {
    CompletableFuture<byte[]> checked = new CompletableFuture<>();
    Futures.listen(
        world.loop(),
        CompletableFuture.supplyAsync(() -> folder.read(copy), threads),
        bytes -> {
          unchecked.remove(copy.name());
          suspects.replace(copy.name(), true);
          checked.complete(bytes);
        },
        failure -> {
          // The rejoining at the start has voided any receipt for an unchecked file.
          boolean wasVouchedFor = !unchecked.remove(copy.name());
          if (copies.containsKey(copy.name()) && suspects.put(copy.name(), false) == null) {
            LOG.warn(
                "{} cannot be read, and will be fetched again: {}", copy, failure.getMessage());
            damageFound += wasVouchedFor ? 1 : 0;
          }
          checked.completeExceptionally(
              new Unavailable(
                  "node %s cannot read %s: %s".formatted(self, copy, failure.getMessage())));
        });
    return checked;
  }

  /** Opens the folder if that is still to do. Then checks the disk, and scrubs a little. */
  public void tend(Duration period) {
    judgeTheDisk();
    if (isTending) {
      return;
    }
    isTending = true;
    scrubCreditBytes =
        Math.min(0, scrubCreditBytes) + settings.scrubBytesPerSecond() * period.toMillis() / 1000;
    Futures.listen(
        world.loop(),
        isOpen ? room.check().thenCompose(_ -> scrub(copies.size())) : open(),
        _ -> isTending = false,
        _ -> isTending = false);
  }

  private void judgeTheDisk() {
    room.judge(isOpen);
    if (readsHang()) {
      reading.failed("the disk does not answer");
    } else if (suspects.isEmpty()) {
      reading.succeeded();
    }
  }

  private CompletableFuture<Void> open() {
    return CompletableFuture.supplyAsync(folder::open, world.files())
        .thenAcceptAsync(
            found -> {
              found.copies().forEach(copy -> copies.put(copy.name(), copy));
              found.unsure().forEach(copy -> suspects.put(copy.name(), true));
              unchecked.addAll(copies.keySet());
              unchecked.removeAll(suspects.keySet());
              isOpen = true;
            },
            world.loop());
  }

  private CompletableFuture<Void> scrub(int filesLeft) {
    if (filesLeft == 0 || copies.isEmpty() || scrubCreditBytes <= 0) {
      return completedFuture(null);
    }
    Copy next =
        Optional.ofNullable(copies.higherEntry(scrubbed)).orElse(copies.firstEntry()).getValue();
    scrubbed = next.name();
    return check(next, world.background())
        .handle((bytes, failure) -> OVERHEAD_BYTES + (failure == null ? bytes.length : 0))
        .thenCompose(
            cost -> {
              scrubCreditBytes -= cost;
              return scrub(filesLeft - 1);
            });
  }

  /**
   * Deletes the files up to the delete watermark, logged or not. One from before a go-on may be the
   * last copy of an exposure that was cut off, so it is set aside, unless the ledger went on with
   * it.
   */
  public void removeThrough(long deleteWatermark, Predicate<FileName> wentOn) {
    Map<FileName, Copy> due = copies.headMap(FileName.past(deleteWatermark), true);
    List<Copy> dueStrays =
        strays.stream().filter(it -> it.name().exposureId() <= deleteWatermark).toList();
    if (isRemoving || (due.isEmpty() && dueStrays.isEmpty())) {
      return;
    }
    isRemoving = true;
    int present = goOns.getAsInt();
    Map<Boolean, List<Copy>> byKeeping =
        Stream.concat(due.values().stream(), dueStrays.stream())
            .distinct()
            .collect(
                Collectors.partitioningBy(
                    copy -> copy.goOns() != present && !wentOn.test(copy.name())));
    List<Copy> all = List.copyOf(due.values());
    suspects.keySet().removeAll(due.keySet());
    due.keySet().forEach(unchecked::remove);
    due.clear();
    dueStrays.forEach(strays::remove);
    Futures.listen(
        world.loop(),
        CompletableFuture.runAsync(
            () -> {
              byKeeping.getOrDefault(false, List.of()).forEach(folder::delete);
              folder.setAside(byKeeping.getOrDefault(true, List.of()));
            },
            world.files()),
        _ -> isRemoving = false,
        failure -> {
          LOG.warn(
              "files up to exposure {} remain for now: {}", deleteWatermark, failure.getMessage());
          all.forEach(copy -> copies.putIfAbsent(copy.name(), copy));
          strays.addAll(dueStrays);
          isRemoving = false;
        });
  }

  private <T> CompletableFuture<T> notOpen() {
    return Futures.unavailable("node " + self + " has not opened its exposure files yet");
  }
}
