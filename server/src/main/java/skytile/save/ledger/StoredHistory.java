package skytile.save.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import skytile.world.Futures;

/**
 * What a node's disk says of the history that its shards belong to.
 *
 * @param shards the distinct positions in the manifests that could be read
 * @param isPartial whether some shard's manifest could not be read, so that it may be further on
 */
public record StoredHistory(List<Lineage> shards, boolean isPartial) {
  public static final StoredHistory NONE = new StoredHistory(List.of(), false);

  /** The register is synced before any manifest, so it speaks for those that cannot be read. */
  public StoredHistory completedBy(Lineage registerEnd) {
    return isPartial
        ? new StoredHistory(Stream.concat(shards.stream(), Stream.of(registerEnd)).toList(), false)
        : this;
  }

  /** The last exposure that it speaks of. */
  public long furthest() {
    return shards.stream().mapToLong(Lineage::exposureId).reduce(0, Math::max);
  }

  /** Whether the register has decided all of it, and contradicts none. */
  public CompletableFuture<Boolean> fits(RegisterView register) {
    if (furthest() > register.lastDecided()) {
      return completedFuture(false);
    }
    return Futures.all(shards.stream().filter(Lineage::isStamped).map(register::continues).toList())
        .thenApply(answers -> !answers.contains(false));
  }
}
