package skytile.mirror;

import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.alert.Recipe;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Edition;
import skytile.exposure.Rider;
import skytile.exposure.Slice;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.RowQuery;
import skytile.save.ledger.StoredHistory;
import skytile.save.ledger.SurveyTimeline.Cause;
import skytile.save.ledger.Timelines;
import skytile.save.register.RegisterStore;
import skytile.save.register.RegisterSummary;
import skytile.store.CorruptData;
import skytile.store.replica.Tiling;
import skytile.store.shard.RunCheck;
import skytile.store.shard.ShardStore;
import skytile.wire.Wire;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Brings a stopped mirror's shards to one exposure, the last that all can reach from its own disk.
 * Every step leaves a mirror that could follow its upstream again, so it can be killed and run
 * again. Calls block.
 */
public final class Settlement {
  /**
   * Where a survey can go on from.
   *
   * @param outlook as of that position
   */
  public record Outcome(Lineage position, Outlook outlook) {}

  private record Sliced(Lineage place, List<Optional<Slice>> slices) {}

  private static final Logger LOG = LoggerFactory.getLogger(Settlement.class);
  private static final long FLUSH_BYTES = 256 << 20;
  private static final int READ_AHEAD = 4;

  /** Ends each refusal. */
  public static final String REMEDY =
      " Nothing was promoted. Let it follow a node or another mirror until it is ready, or promote"
          + " another mirror, or restore a backup.";

  private final Mirror.Storage storage;
  private final RegisterStore register;
  private final Charter charter;
  private final StoredHistory stored;
  private final long vouched;
  private final Optional<Outlook> outlook;

  /** Refuses a mirror that plainly has no whole exposure. It only reads. */
  public Settlement(Mirror.Storage storage) {
    this.storage = storage;
    register = storage.register();
    register.load();
    charter =
        CharterFile.read(storage.notes())
            .orElseThrow(() -> new BadInput("this mirror has no charter of a survey." + REMEDY));
    Tiling.require(storage.shards(), charter);
    stored = storage.shards().history();
    outlook = OutlookFiles.read(storage.notes(), register);
    vouched =
        (Fork.hasAll(register, stored)
                ? register.end()
                : new LostTail(storage).vouchedThrough(register, stored))
            .exposureId();
    BadInput.require(
        vouched > 0,
        "this mirror's register is empty, or is not known to be of its shards' history." + REMEDY);
    boolean hasEmptyShard =
        stored.shards().contains(Lineage.NONE)
            || (!stored.isPartial() && storage.shards().shards().size() < charter.shards());
    requireWholeExposure(
        !hasEmptyShard || rowsAfter(0).findFirst().flatMap(this::slice).isPresent());
  }

  private static void requireWholeExposure(boolean hasOne) {
    BadInput.require(
        hasOne, "this mirror has not finished its first copy, or has lost a shard." + REMEDY);
  }

  /** Reads the whole register. A lone node could mend no page, and could not build its alerts. */
  public void requireWholeRegister() {
    List<String> damage = register.damage();
    if (!damage.isEmpty()) {
      throw new BadInput(
          ("%s (pages that fail: %s).%s A whole copy of a page's file also mends it. Nodes, mirrors"
                  + " and backups keep those in a folder 'register'.")
              .formatted(damage.getFirst(), damage.size(), REMEDY));
    }
  }

  /**
   * Refuses a mirror that has lost a small file. No row and no receipt names what awaits an
   * exposure, so nothing would notice its loss later.
   */
  public void requireUndamaged() {
    String remedy =
        REMEDY
            + " To go on without that, add --despite-damage, and repeat the lost orders before the"
            + " next exposure.";
    BadInput.require(
        !register.isTailUnread() && !new LostTail(storage).isPending(), LostTail.WORDS + remedy);
    BadInput.require(
        outlook.isPresent(),
        "this mirror's file register/outlook and its spare are missing, damaged or unreadable. They"
            + " have the withdrawals and columns that await an exposure, and the survey's"
            + " timelines, camera, units, skips, catalogues, groups and topics."
            + remedy);
  }

  /**
   * Refuses what {@link #run} would refuse of the shards. On a disk that only reads, it changes
   * nothing.
   */
  public void requireWholeShards() {
    forEach(allShards(), shard -> open(shard).close());
  }

  /** Reads every byte of the tiles. A lone node could mend none. */
  public void requireSoundTiles() {
    forEach(
        allShards(),
        shard -> {
          try (ShardStore store = open(shard)) {
            RunCheck.require(store);
          } catch (CorruptData e) {
            throw new BadInput(
                ("this mirror's shard %s is damaged: %s.%s It fetches that file again if you first"
                        + " move it away. To go on without the alerts that need it, add"
                        + " --despite-damage.")
                    .formatted(shard, e.getMessage(), REMEDY));
          }
        });
  }

  private List<Integer> allShards() {
    return IntStream.range(0, charter.shards()).boxed().toList();
  }

  /** Whether the survey has yet to run release 5, as far as this mirror can show. */
  public boolean isOfEarlierRelease() {
    return outlook.flatMap(Outlook::begun).isEmpty();
  }

  public Charter charter() {
    return charter;
  }

  /**
   * Leaves every shard synced at the outcome's position. The register keeps its later rows.
   *
   * @param keepShards saves the shards' files as they are. It runs before a shard gives up
   *     exposures that others lack, since those may be nowhere else
   */
  public Outcome run(Runnable keepShards) {
    Lineage position;
    List<Integer> ahead;
    Map<Integer, ShardStore> open = new ConcurrentSkipListMap<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      try {
        forEach(allShards(), shard -> open.put(shard, open(shard)));
        position = replay(List.copyOf(open.values()));
        ahead =
            open.entrySet().stream()
                .filter(it -> it.getValue().applied() > position.exposureId())
                .map(Map.Entry::getKey)
                .toList();
      } finally {
        open.values().forEach(ShardStore::close);
      }
      if (!ahead.isEmpty()) {
        keepShards.run();
        forEach(ahead, shard -> ShardCut.run(storage.shards(), shard, position, threads));
      }
    }
    return new Outcome(position, outlookAt(position.exposureId()));
  }

  /** Side by side. After a failure it still waits for the others. */
  private static void forEach(List<Integer> shards, IntConsumer job) {
    try (var threads = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      Futures.all(
              shards.stream()
                  .map(it -> CompletableFuture.runAsync(() -> job.accept(it), threads))
                  .toList())
          .join();
    }
  }

  private ShardStore open(int shard) {
    try {
      ShardStore store = storage.shards().open(shard);
      if (store.damage().isPresent()) {
        store.close();
        throw new CorruptData("a file is missing or cut short");
      }
      return store;
    } catch (CorruptData e) {
      throw new BadInput(
          "this mirror's shard %s is damaged: %s.".formatted(shard, e.getMessage()) + REMEDY);
    }
  }

  /** Applies the files, from the last shard's position up to their first gap. */
  private Lineage replay(List<ShardStore> shards) {
    long from = shards.stream().mapToLong(ShardStore::applied).reduce(vouched, Math::min);
    Lineage reached =
        register.exposures(RowQuery.latest(from, 1)).stream()
            .map(Lineage::of)
            .findAny()
            .orElse(Lineage.NONE);
    Iterator<Sliced> files =
        rowsAfter(from)
            .takeWhile(row -> row.id() <= vouched)
            .gather(Gatherers.windowFixed(READ_AHEAD))
            .flatMap(rows -> rows.parallelStream().map(this::slice).toList().stream())
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow)
            .iterator();
    while (files.hasNext()) {
      Sliced next = files.next();
      reached = next.place();
      long unflushedBytes = 0;
      for (int at = 0; at < shards.size(); at++) {
        ShardStore shard = shards.get(at);
        if (shard.applied() < reached.exposureId()) {
          shard.append(next.slices().get(at).stream().toList(), reached);
        }
        unflushedBytes += shard.unflushedBytes();
      }
      if (unflushedBytes > FLUSH_BYTES) {
        storage.shards().flush(shards);
      }
    }
    requireWholeExposure(reached.exposureId() > 0);
    storage.shards().flush(shards);
    return reached;
  }

  private Stream<DecidedExposure> rowsAfter(long id) {
    LongFunction<List<DecidedExposure>> page =
        after ->
            register.exposures(RowQuery.between(after, Long.MAX_VALUE, RegisterStore.PAGE_ROWS));
    return Stream.iterate(
            page.apply(id), rows -> !rows.isEmpty(), rows -> page.apply(rows.getLast().id()))
        .flatMap(List::stream);
  }

  /**
   * Empty if a file is absent, or twice fails its check. A failed read is thrown, since it may
   * pass.
   */
  private Optional<Sliced> slice(DecidedExposure row) {
    for (int tries = 1; ; tries++) {
      try {
        return MirrorFiles.slices(storage.exposures(), charter, row)
            .map(slices -> new Sliced(Lineage.of(row), slices));
      } catch (Wire.Malformed e) {
        if (tries == 2) {
          LOG.warn("a file of exposure {} is damaged: {}", row.id(), e.getMessage());
          return Optional.empty();
        }
      } catch (UncheckedIOException e) {
        throw new Unavailable(
            ("the files of exposure %s cannot be read: %s. Try again, or to do without it and all"
                    + " later ones, move them out of the mirror's folder 'exposures'.")
                .formatted(row.id(), e.getMessage()));
      }
    }
  }

  /** The riders of later rows wait again, as after a cut of the log. */
  private Outlook outlookAt(long id) {
    return outlook
        .orElseGet(() -> outlookOfRows(id))
        .cutAfter(id, rowsAfter(id).flatMap(row -> row.exposure().riders().stream()), this::isHeld);
  }

  private Outlook outlookOfRows(long through) {
    List<Rider.Carried> declared =
        RegisterSummary.of(register, through).riders().stream()
            .filter(Rider.Carried::isColumn)
            .toList();
    // Where the survey forked is lost too, so a fork is taken to lie before all of its rows.
    // The first timeline that a row names is nearly always the founding one, by which senders find
    // their receipts.
    long first =
        rowsAfter(0)
            .takeWhile(row -> row.id() <= through)
            .mapToLong(row -> row.exposure().timeline())
            .filter(id -> id != 0)
            .findFirst()
            .orElse(0);
    long last = register.exposures(RowQuery.latest(through, 1)).getFirst().exposure().timeline();
    Timelines known = Timelines.EARLIER.holding(0, through, first);
    return new Outlook(
            through,
            Edition.of(Recipe.NEWEST, declared.stream().map(Rider.Carried::rider)),
            declared,
            List.of(),
            List.of())
        .with(last == first ? known : known.forked(last, Cause.UNHEARD, 0, 0));
  }

  private boolean isHeld(Rider.Withdrawal order) {
    return register.exposures(RowQuery.latest(order.exposureId(), 1)).stream()
        .anyMatch(row -> order.isOf(row.exposure()));
  }
}
