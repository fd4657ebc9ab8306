package skytile.store.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.store.CorruptData;
import skytile.store.Region;
import skytile.store.layer.Run;
import skytile.store.manifest.Manifest;
import skytile.store.manifest.Manifests;
import skytile.store.write.MemoryFile;
import skytile.store.write.RunOutput;
import skytile.store.write.Tuning;
import skytile.world.Disk;
import skytile.world.Invariants;

/**
 * The taking end of a copy, which stores one {@link Offer} and commits all its shards together.
 * Small runs become sections of one flush file. A run counts only once every byte of it has passed
 * {@link RunCheck}; one that fails is asked for as pages.
 *
 * <p>The steps are {@link #begin}, {@link #add} for each stretch, {@link #pages} for each region
 * that is then {@link #lacking}, and {@link #commit}. They block, and come one at a time. After a
 * failure it can only be closed.
 */
public final class Consignment implements AutoCloseable {
  /** A region that must come as pages. */
  public record Lack(int shard, Region region) {}

  private record Due(ShardArrival shard, Run.Label label) {}

  private static final Logger LOG = LoggerFactory.getLogger(Consignment.class);

  /** A larger run is worth its own syncs, since a section is always merged again. */
  private static final int SECTION_BYTES = 1 << 20;

  private final Disk disk;
  private final Manifests manifests;
  private final List<ShardArrival> shards;

  /** None while the list of manifests cannot be read. */
  private final Optional<Long> flushNumber;

  private final FlushFile sections;
  private final Queue<Due> due = new ArrayDeque<>();
  private final List<Lack> lacking = new ArrayList<>();
  private @Nullable Incoming incoming;

  Consignment(Disk disk, Tuning tuning, Manifests manifests, List<ShardArrival> shards) {
    this.disk = disk;
    this.manifests = manifests;
    this.shards = shards;
    flushNumber = manifests.beginFlush();
    sections = new FlushFile(disk, tuning, flushNumber.orElse(0L));
  }

  /**
   * Stores what came with the offer, and gives the stretches to fetch, in order. Small runs come
   * first, since merges take those soonest.
   */
  public List<Offer.Stretch> begin() {
    List<Due> later = new ArrayList<>();
    for (ShardArrival shard : shards) {
      shard.lot.paged().forEach(region -> lacking.add(new Lack(shard.lot.shard(), region)));
      for (Offer.OfferedRun run : shard.resume()) {
        if (run.bytes().length == run.label().bytes()) {
          due.add(new Due(shard, run.label()));
          add(run.bytes().length, run.bytes());
        } else {
          later.add(new Due(shard, run.label()));
        }
      }
    }
    later.sort(Comparator.comparingLong(it -> it.label().bytes()));
    due.addAll(later);
    List<Offer.Stretch> stretches = new ArrayList<>();
    for (Due run : later) {
      for (long at = 0; at < run.label().bytes(); at += Offer.READ_BYTES) {
        int length = (int) Math.min(Offer.READ_BYTES, run.label().bytes() - at);
        stretches.add(
            new Offer.Stretch(run.shard().lot.shard(), run.label().footerChecksum(), at, length));
      }
    }
    return stretches;
  }

  /** Takes what came for the next stretch, of this length: nothing, if it could not be read. */
  public void add(int length, byte[] bytes) {
    if (incoming == null) {
      Due next = due.remove();
      incoming = new Incoming(next.shard(), next.label());
    }
    Incoming run = incoming;
    if (run.add(length, bytes)) {
      run.finish();
      incoming = null;
      run.output.close();
    }
  }

  public List<Lack> lacking() {
    return List.copyOf(lacking);
  }

  /** Where a lacking region goes. It must be filled before the next step. */
  public Store.PageSink pages(Lack lack) {
    Invariants.check(lacking.remove(lack), "a region is copied once");
    return shards.stream()
        .filter(it -> it.lot.shard() == lack.shard())
        .findFirst()
        .orElseThrow()
        .pages(lack.region());
  }

  /**
   * Makes the shards' new states durable, each atomically, and gives their stores in the offer's
   * order. The caller has closed the old store of a shard that is replaced.
   */
  public List<ShardStore> commit() {
    Invariants.check(
        due.isEmpty() && incoming == null && lacking.isEmpty(), "a copy is committed whole");
    shards.forEach(ShardArrival::endPages);
    sections.sync();
    disk.syncFolder();
    Set<ShardArrival> alone =
        shards.stream()
            .filter(it -> flushNumber.isEmpty() || it.needsOwnManifest())
            .collect(Collectors.toSet());
    Map<ShardArrival, List<Run>> arrived = new LinkedHashMap<>();
    Map<ShardArrival, ShardStore> stores = new HashMap<>();
    try {
      shards.forEach(shard -> arrived.put(shard, shard.open()));
      synchronized (manifests) {
        Map<Integer, Manifest> listed = new TreeMap<>();
        arrived.forEach(
            (shard, runs) -> {
              if (alone.contains(shard)) {
                shard.files.commit(shard.manifest(runs));
                stores.put(shard, shard.adopt(runs));
              } else {
                listed.put(shard.lot.shard(), shard.manifest(runs));
              }
            });
        if (!listed.isEmpty()) {
          manifests.commit(listed);
        }
        arrived.forEach((shard, runs) -> stores.computeIfAbsent(shard, _ -> shard.adopt(runs)));
      }
    } finally {
      arrived.keySet().removeAll(stores.keySet());
      arrived.values().forEach(runs -> runs.forEach(Run::release));
    }
    return shards.stream().map(stores::get).toList();
  }

  /** Discards what was not committed, but for the runs that a later copy can keep. */
  @Override
  public void close() {
    try (sections;
        Disk.Output _ = incoming == null ? null : incoming.output) {
      shards.forEach(ShardArrival::close);
    } finally {
      flushNumber.ifPresent(manifests::doneWriting);
    }
  }

  /** The run whose bytes are coming. */
  private final class Incoming {
    final ShardArrival shard;
    final Run.Label label;
    final Disk.Output output;
    final RunOutput writer;
    long passedBytes;

    Incoming(ShardArrival shard, Run.Label offered) {
      this.shard = shard;
      Region region = offered.region();
      // A merge takes a level for sections only if it has nothing else.
      boolean isSection =
          flushNumber.isPresent()
              && offered.bytes() <= SECTION_BYTES
              && region.equals(region.withKeys(0, Region.END));
      label = offered.numbered(isSection ? 0 : shard.newFile());
      output = isSection ? new MemoryFile((int) label.bytes()) : shard.files.create(label.number());
      writer = new RunOutput(output);
    }

    /** Says whether that was its last stretch. */
    boolean add(int length, byte[] bytes) {
      shard.requireRoom(bytes.length);
      writer.write(bytes);
      passedBytes += length;
      return passedBytes == label.bytes();
    }

    void finish() {
      writer.finish();
      try {
        if (output instanceof MemoryFile memory) {
          shard.check(label, Optional.of(memory.open()));
          shard.addSection(sections.add(label, memory.toByteArray()));
        } else {
          shard.addFile(label);
        }
      } catch (CorruptData e) {
        LOG.warn("{}, so its content is asked for again", e.getMessage());
        lacking.add(new Lack(shard.lot.shard(), label.region()));
      }
    }
  }
}
