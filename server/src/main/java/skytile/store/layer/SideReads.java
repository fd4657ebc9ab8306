package skytile.store.layer;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.store.block.PackedSide;
import skytile.store.index.LeafLinks;
import skytile.store.index.RunFile;
import skytile.store.index.Side;
import skytile.store.index.SideIndex;
import skytile.world.Invariants;

/** What one read of a run asks for of its blocks' {@link Side}s, by rising position. */
final class SideReads {
  /** The sides of one block, which can be used once the {@link #batches} are read. */
  record Asked(ExtrasWanted wanted, long lastExposure, Part history, Part others) {
    /** One that the read did not ask for is no excuse to show nulls. */
    PackedSide get(Side side, ExtrasWanted needed) {
      if (!side.isIn(needed, lastExposure)) {
        return PackedSide.NONE;
      }
      Invariants.check(side.isIn(wanted, lastExposure), "a read asks for the columns that it uses");
      return (side == Side.HISTORY ? history : others).packed();
    }
  }

  record Part(ReadBatch batch, int inBatch, int length, int unpackedBytes) {
    PackedSide packed() {
      return new PackedSide(batch.bytes(), batch.start() + inBatch, length, unpackedBytes);
    }
  }

  private final RunFile file;
  private final List<ReadBatch> batches;
  private final @Nullable SideIndex[] indexes = new SideIndex[Side.BOTH.size()];
  private @Nullable LeafLinks indexed;

  SideReads(RunFile file) {
    this.file = file;
    batches = List.of(new ReadBatch(file), new ReadBatch(file));
  }

  List<ReadBatch> batches() {
    return batches;
  }

  Asked ask(BlockPlace place, ExtrasWanted wanted) {
    LeafLinks leaf = place.block().links();
    int entry = place.entry();
    long lastExposure = Ids.exposureOf(place.lastId());
    return new Asked(
        wanted,
        lastExposure,
        ask(leaf, entry, Side.HISTORY, Side.HISTORY.isIn(wanted, lastExposure)),
        ask(leaf, entry, Side.OTHERS, Side.OTHERS.isIn(wanted, lastExposure)));
  }

  private Part ask(LeafLinks leaf, int entry, Side side, boolean isWanted) {
    ReadBatch batch = batches.get(side.at);
    SideIndex index = isWanted ? index(leaf, side) : null;
    if (index == null || index.length(entry) == 0) {
      return new Part(batch, 0, 0, 0);
    }
    int inBatch = batch.add(index.position(entry), index.length(entry), index.checksum(entry));
    return new Part(batch, inBatch, index.length(entry), index.unpackedBytes(entry));
  }

  /** Read at its first use. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable SideIndex index(LeafLinks leaf, Side side) {
    if (leaf != indexed) {
      indexed = leaf;
      indexes[Side.HISTORY.at] = null;
      indexes[Side.OTHERS.at] = null;
    }
    if (indexes[side.at] == null && !leaf.side(side).isEmpty()) {
      indexes[side.at] = new SideIndex(file, leaf.side(side), leaf.entries());
    }
    return indexes[side.at];
  }
}
