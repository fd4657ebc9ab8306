package skytile.store.objects;

import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.alert.ObjectWalk;
import skytile.sky.Ranges;
import skytile.store.objects.TablePass.Changes;
import skytile.store.shard.ShardStore;
import skytile.wire.Wire;
import skytile.world.Unavailable;

/**
 * The rows of one shard's objects. It is only a cache of the walk: each stretch is true as of its
 * own exposure, and a reader works out afresh the objects that were touched between that one and
 * its own. docs/internals/objects.md has the design.
 *
 * <p>Calls block, take turns, and do a bounded step.
 */
public final class ShardTable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardTable.class);

  // A walk of a lone object, and each of its detections, cost as much as so many bytes of a block.
  private static final int OBJECT_BYTES = 48 << 10;
  private static final int DETECTION_BYTES = 256;

  private final int shard;
  private final TableRoom room;
  private final List<String> firstFiles;

  /** By first id. Once they are loaded, they hold every id once. */
  private final NavigableMap<Long, TablePart> parts = new TreeMap<>();

  ShardTable(int shard, TableRoom room, List<String> firstFiles) {
    this.shard = shard;
    this.room = room;
    this.firstFiles = firstFiles;
  }

  /** Shows the next rows of a pass. If it fails, it may have shown some of them. */
  public synchronized void read(ShardStore store, TablePass pass, Consumer<Portion> reader) {
    step(pass, () -> show(store, pass, false, reader));
  }

  /** The same for a pass whose ranges are single objects, and which wants all their columns. */
  public synchronized void fetch(ShardStore store, TablePass pass, Consumer<Portion> reader) {
    step(pass, () -> show(store, pass, true, reader));
  }

  /**
   * Brings the next stretch up to a pass over all ids, and says whether there was room for that.
   */
  public synchronized boolean tend(ShardStore store, TablePass pass) {
    boolean hasRoom = hasRoom();
    step(pass, () -> catchUp(store, pass, hasRoom));
    return hasRoom;
  }

  /** Deletes its files, and frees its memory. */
  synchronized void clear() {
    parts.values().forEach(TablePart::delete);
    parts.clear();
    add(TablePart.blank(room, 0, Ranges.END));
  }

  private void step(TablePass pass, Runnable step) {
    load();
    long start = pass.position();
    try {
      step.run();
    } catch (StretchFile.Unusable e) {
      LOG.warn(
          "a part of the table of objects of shard {} will be remade: {}", shard, e.getMessage());
      TablePart bad = partAt(start);
      add(TablePart.blank(room, bad.from(), bad.to()));
      bad.delete();
      throw new Unavailable("the table of objects of shard " + shard + " is being remade");
    }
    // A part is best written once a pass has made all its changes.
    boolean hasLeft = pass.position() >= partAt(start).to();
    if (room.heapBytes() > room.sizes.heapBytes() / (hasLeft ? 2 : 1)) {
      partAt(start).save(shard).forEach(this::add);
    }
  }

  private void show(ShardStore store, TablePass pass, boolean isFetch, Consumer<Portion> reader) {
    Stretch stretch = provedStretch(store, pass);
    boolean isWhole = pass.wantsAllOf(stretch);
    if (isFetch && !isWhole && isCheaperToWalk(stretch, pass)) {
      stretch = Stretch.blank(stretch.from(), stretch.to());
    }
    Changes changes = changes(store, pass, stretch);
    Function<ObjectRows, BitSet> shown =
        isWhole && changes.end() == stretch.to()
            ? Portion::all
            : rows -> pass.wanted(rows.ids(), changes.end());
    ObjectSchema schema = changes.rows().schema();
    PackedRows.Reader base = (isFetch ? stretch.base().readAhead() : stretch.base()).open(schema);
    PackedRows.Reader patch =
        (isFetch ? stretch.patch().readAhead() : stretch.patch()).open(schema);
    if (stretch.base().rows() > 0) {
      reader.accept(new Portion(base, shown, List.of(patch.rows()::ids, changes::ids)));
    }
    if (stretch.patch().rows() > 0) {
      reader.accept(new Portion(patch, shown, List.of(changes::ids)));
    }
    if (changes.rows().size() > 0) {
      reader.accept(new Portion(changes.rows()));
    }
    if (isWhole) {
      keep(stretch, pass.standpoint, changes);
    }
    pass.moveTo(changes.end(), changes.work() + stretch.mostRows());
  }

  /** It takes each wanted object to have the stretch's longest history. */
  private static boolean isCheaperToWalk(Stretch stretch, TablePass pass) {
    double longest =
        stretch.patch().rows() == 0
            ? ObjectWalk.LONGEST_SHORT
            : stretch.patch().open(pass.schema()).highest(ObjectSchema.N_DETECTIONS);
    return pass.rangesUpTo(stretch.to()) * (OBJECT_BYTES + DETECTION_BYTES * longest)
        < stretch.base().label().length() + stretch.patch().label().length();
  }

  private void catchUp(ShardStore store, TablePass pass, boolean hasRoom) {
    TablePart part = partAt(pass.position());
    Stretch stretch = part.stretchAt(pass.position());
    // After a restart, a table may be ahead of its shard for a moment.
    if (!hasRoom || stretch.asOf().exposureId() > pass.standpoint.exposureId()) {
      pass.moveTo(stretch.to(), 0);
    } else {
      stretch = provedStretch(store, pass);
      pass.moveTo(stretch.from(), 0); // a query may have joined it to the one before
      Changes changes = changes(store, pass, stretch);
      keep(stretch, pass.standpoint, changes);
      pass.moveTo(changes.end(), changes.work() + stretch.mostRows());
    }
    if (pass.position() >= part.to() && part.isWorthSaving()) {
      part.save(shard).forEach(this::add);
    }
  }

  private Changes changes(ShardStore store, TablePass pass, Stretch stretch) {
    Changes changes = pass.changesIn(stretch, store, room.sizes);
    room.walkedObjects.addAndGet(changes.walked());
    return changes;
  }

  /**
   * The stretch that a pass has reached, or a blank one if the shard has not been through its
   * history.
   */
  private Stretch provedStretch(ShardStore store, TablePass pass) {
    Stretch stretch = partAt(pass.position()).stretchAt(pass.position());
    boolean isProved =
        stretch.asOf().equals(pass.standpoint.lineage())
            || (stretch.asOf().exposureId() <= store.applied()
                && pass.standpoint.history().test(stretch.asOf()));
    return isProved ? stretch : Stretch.blank(stretch.from(), stretch.to());
  }

  /** A table only moves forward, so the later pages of an old answer cost nobody else. */
  private void keep(Stretch stretch, Standpoint standpoint, Changes changes) {
    if (stretch.asOf().exposureId() >= standpoint.exposureId()
        || (!hasRoom() && changes.ids().length > 0)) {
      return;
    }
    TablePart part = partAt(stretch.from());
    List<Stretch> next =
        stretch.advanced(
            standpoint.lineage(), changes.end(), changes.rows(), room.sizes.blockRows());
    part.put(next, changes.work());
    if (stretch.from() > part.from() && changes.ids().length > 0) {
      Stretch before = part.stretchAt(stretch.from() - 1);
      if (before.asOf().equals(standpoint.lineage())
          && before.mostRows() + next.getFirst().mostRows() <= room.sizes.blockRows()) {
        part.put(List.of(before.joined(next.getFirst(), changes.rows().schema())), 0);
      }
    }
  }

  private boolean hasRoom() {
    return room.heapBytes() <= room.sizes.heapBytes();
  }

  /** Any file is true by itself, so of two that a crash has left overlapping, either may stay. */
  synchronized void load() {
    if (!parts.isEmpty()) {
      return;
    }
    long end = 0;
    Set<String> unused = new TreeSet<>(firstFiles);
    for (String name : firstFiles) {
      String patches = StretchFile.patchesOf(name);
      Optional<TablePart> found = Optional.empty();
      if (unused.contains(patches)) {
        found = open(name, true, end);
        found.ifPresent(_ -> unused.remove(patches));
      }
      if (found.isEmpty() && !StretchFile.hasPatchesAlone(name)) {
        found = open(name, false, end);
      }
      if (found.isPresent()) {
        unused.remove(name);
        add(TablePart.blank(room, end, found.get().from()));
        add(found.get());
        end = found.get().to();
      }
    }
    unused.forEach(name -> TablePart.delete(room, name));
    add(TablePart.blank(room, end, Ranges.END));
  }

  private Optional<TablePart> open(String name, boolean isPatched, long leastFrom) {
    try {
      TablePart part = TablePart.open(room, shard, name, isPatched);
      if (part.from() >= leastFrom && name.equals(StretchFile.nameOf(shard, part.from()))) {
        return Optional.of(part);
      }
      part.delete();
    } catch (StretchFile.Unusable | UncheckedIOException | Wire.Malformed e) {
      LOG.info("{} will be remade: {}", name, e.getMessage());
    }
    return Optional.empty();
  }

  private void add(TablePart part) {
    if (part.from() < part.to()) {
      parts.put(part.from(), part);
    }
  }

  private TablePart partAt(long id) {
    return parts.floorEntry(id).getValue();
  }
}
