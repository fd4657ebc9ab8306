package skytile.store.write;

import skytile.exposure.Visit;
import skytile.store.Region;
import skytile.store.block.VisitCodec;
import skytile.store.layer.MemoryLayer;

/** Slices in memory, as a flush reads them: their rows first, and then their visits. */
final class MemoryInput implements MergeInput {
  private final MemoryLayer layer;
  private int next;

  MemoryInput(MemoryLayer layer) {
    this.layer = layer;
  }

  @Override
  public long key() {
    if (next < layer.size()) {
      return layer.objectId(next);
    }
    return next < layer.size() + layer.slices().size()
        ? Region.VISITS + visit().exposureId()
        : Region.END;
  }

  @Override
  public void copyTo(RunWriter writer) {
    if (next < layer.size()) {
      writer.addRow(layer.held(next), layer.row(next));
    } else {
      writer.addVisit(visit().exposureId(), VisitCodec.encode(visit()));
    }
    next++;
  }

  private Visit visit() {
    return layer.slices().get(next - layer.size()).slice.visit();
  }
}
