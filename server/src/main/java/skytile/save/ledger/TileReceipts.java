package skytile.save.ledger;

import java.util.List;
import skytile.save.files.Receipt;

/**
 * Receipts for shards that nodes have synced up to an exposure.
 *
 * @param mapVersion of the map that the nodes followed then. Under any other map the receipts are
 *     void, since a shard may have been taken from a node and given back
 */
public record TileReceipts(long mapVersion, long through, List<Holder> holders) {
  public static final TileReceipts NONE = new TileReceipts(0, 0, List.of());

  /** One node's receipt, and the shards that it is for. */
  public record Holder(Receipt receipt, List<Integer> shards) {}
}
