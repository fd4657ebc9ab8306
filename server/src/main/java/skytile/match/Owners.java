package skytile.match;

import java.util.List;
import skytile.association.Split;
import skytile.cluster.Charter;

/**
 * How an exposure is shared out.
 *
 * @param ofShard for each shard, the one replica that matches for it
 * @param pieceRows as in {@link MatchSizes}
 */
public record Owners(Charter charter, List<Integer> ofShard, int pieceRows) {
  /** Rising. An owner's number in the {@link #tiling} is its place here. */
  public List<Integer> nodes() {
    return ofShard.stream().distinct().sorted().toList();
  }

  Split.Tiling tiling() {
    List<Integer> nodes = nodes();
    int[] places = ofShard.stream().mapToInt(nodes::indexOf).toArray();
    return new Split.Tiling(charter.tileOrder(), nodes.size(), id -> places[charter.shardOf(id)]);
  }
}
