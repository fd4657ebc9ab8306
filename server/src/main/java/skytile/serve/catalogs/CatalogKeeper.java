package skytile.serve.catalogs;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.cluster.Timeouts;
import skytile.save.access.NodeReport;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.api.Vocabulary;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Keeps a node's or a mirror's shelf in line with the declarations. It reads every file once after
 * a start, fetches what is missing or damaged, scrubs, and deletes what no catalogue needs.
 *
 * <p>Files come before their declaration, so one that was uploaded, vouched for or found at the
 * start is <em>spared</em> for an hour, or until it is seen declared. A file is deleted only if it
 * is not spared, and declarations that were read after it last was do not need it.
 */
public final class CatalogKeeper {
  static final Duration SPARED_FOR = Duration.ofHours(1);

  private static final Logger LOG = LoggerFactory.getLogger(CatalogKeeper.class);

  /** Between two files of the scrub, which so reads a gigabyte in about 40 minutes. */
  private static final Duration REST = Timeouts.SLOW;

  private static final String UNCHECKED = "it has yet to check its catalogs";

  private final CatalogShelf shelf;
  private final Supplier<SurveyDeclarations> declarations;
  private final Function<String, byte[]> source;
  private final LongSupplier spareBytes;
  private final LongSupplier nanoTime;
  private final Semaphore wakes = new Semaphore(0);
  private final Map<String, Long> sparedSinceNanos = new HashMap<>();
  private final Set<String> asked = ConcurrentHashMap.newKeySet();

  /** The last declaration as of which it was found to hold all, or -1. */
  private volatile long wholeAsOf = -1;

  private volatile String waitingFor = UNCHECKED;
  private String lastFailure = "";
  private String scrubbed = "";

  /**
   * Both sources block, and may throw {@link Unavailable}.
   *
   * @param declarations gives all that were made before the call
   * @param source gives a file by its hash, from elsewhere
   * @param spareBytes what the disk has free beyond its reserve
   */
  public CatalogKeeper(
      CatalogShelf shelf,
      Supplier<SurveyDeclarations> declarations,
      Function<String, byte[]> source,
      LongSupplier spareBytes,
      LongSupplier nanoTime) {
    this.shelf = shelf;
    this.declarations = declarations;
    this.source = source;
    this.spareBytes = spareBytes;
    this.nanoTime = nanoTime;
    spare(shelf.list());
    shelf.onLack(
        () -> {
          wholeAsOf = -1;
          wake();
        });
  }

  public void start() {
    Thread.ofPlatform().name("catalogs").daemon().start(this::run);
  }

  /** Says that the declarations may have changed. It does not block. */
  public void wake() {
    wakes.release();
  }

  /** What keeps this node from being reachable, or empty. */
  public String waitingFor() {
    return waitingFor;
  }

  /** A node serves while it lacks a catalogue, but is not ready before its first, quick check. */
  public NodeReport.Files addTo(NodeReport.Files files) {
    String lack = waitingFor;
    return files.orWaitingFor(lack, !lack.equals(UNCHECKED));
  }

  boolean holdsAllAsOf(long declaration) {
    return wholeAsOf >= declaration;
  }

  /** Syncs a file of a catalogue that is yet to be declared. */
  void take(String file, byte[] bytes) {
    requireRoom();
    spare(List.of(file));
    shelf.put(file, bytes);
  }

  /** Whether all of a catalogue is synced here. If not, it sets about fetching it. */
  boolean hold(String catalog) {
    List<String> files = shelf.holds(catalog) ? shelf.filesOf(catalog) : List.of(catalog);
    spare(files);
    asked.add(catalog);
    wake();
    // A list of only the index was made before that had come.
    return files.size() > 1 && files.stream().allMatch(shelf::holds);
  }

  private synchronized void spare(List<String> files) {
    files.forEach(file -> sparedSinceNanos.put(file, nanoTime.getAsLong()));
  }

  private void run() {
    try {
      for (boolean isDue = true; ; wakes.drainPermits()) {
        boolean isWell = tend(isDue);
        Duration pause = isWell ? REST : Timeouts.HEARTBEAT;
        isDue = wakes.tryAcquire(pause.toMillis(), TimeUnit.MILLISECONDS) || !isWell;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * One round. It gives false if that must be repeated soon.
   *
   * @param isDue false if nothing has happened since the last one
   */
  boolean tend(boolean isDue) {
    try {
      boolean hasExpired = expire();
      if (!isDue && !hasExpired) {
        scrub();
        return true;
      }
      for (String catalog : List.copyOf(asked)) {
        asked.remove(catalog);
        var _ = fill(catalog, this::spareAndFetch);
      }
      return keep(declarations.get());
    } catch (RuntimeException e) {
      if (!(Futures.cause(e) instanceof Unavailable)) {
        warn(e.toString());
      }
      return false;
    }
  }

  private byte[] spareAndFetch(String file) {
    spare(List.of(file));
    return fetch(file);
  }

  private byte[] fetch(String file) {
    requireRoom();
    return source.apply(file);
  }

  /** The reserve is for the log and the tiles. */
  private void requireRoom() {
    if (spareBytes.getAsLong() < CatalogShelf.MAX_FILE_BYTES) {
      throw new Unavailable("the disk is full, but for its reserve");
    }
  }

  private boolean keep(SurveyDeclarations all) {
    Set<String> needed = new HashSet<>();
    String lack = "";
    for (CatalogLabel catalog : Vocabulary.CATALOGS.all(all).values()) {
      String words = "it lacks the catalog " + catalog.name();
      Optional<String> failure =
          fill(
              catalog.hash(),
              file -> {
                waitingFor = waitingFor.startsWith("it lacks") ? waitingFor : words;
                return fetch(file);
              });
      if (failure.isPresent()) {
        lack = words + ": " + failure.get();
      } else {
        needed.addAll(shelf.filesOf(catalog.hash()));
      }
    }
    waitingFor = lack;
    wholeAsOf = lack.isEmpty() ? all.last() : -1;
    if (lack.isEmpty()) {
      deleteAllBut(needed);
    } else {
      warn(lack);
    }
    return lack.isEmpty();
  }

  /** Gives the failure, so that one catalogue that is lost does not hold up the others. */
  private Optional<String> fill(String catalog, Function<String, byte[]> from) {
    try {
      shelf.fill(catalog, from);
      return Optional.empty();
    } catch (Unavailable | BadInput | UncheckedIOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private void warn(String failure) {
    if (!failure.equals(lastFailure)) {
      LOG.warn("this server's catalogs are not in order: {}", failure);
    }
    lastFailure = failure;
  }

  private synchronized boolean expire() {
    long nowNanos = nanoTime.getAsLong();
    return sparedSinceNanos.values().removeIf(since -> nowNanos - since >= SPARED_FOR.toNanos());
  }

  private synchronized void deleteAllBut(Set<String> needed) {
    sparedSinceNanos.keySet().removeAll(needed);
    for (String name : shelf.list()) {
      // The draft of a file that is being written has that file's name before its dot.
      String file = name.split("\\.", -1)[0];
      if (!needed.contains(file) && !sparedSinceNanos.containsKey(file)) {
        shelf.delete(name);
      }
    }
  }

  /** A file that fails wakes this keeper. */
  private void scrub() {
    List<String> held = shelf.held();
    if (!held.isEmpty()) {
      scrubbed =
          held.stream()
              .filter(it -> it.compareTo(scrubbed) > 0)
              .findFirst()
              .orElse(held.getFirst());
      var _ = shelf.read(scrubbed);
    }
  }
}
