package skytile.spool;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * One reading of histories from the store, which others who lack those wait for. Its maker ends it
 * with {@link HistorySpool#settle}, whatever has happened.
 */
public final class Claim {
  final boolean isLate;
  final BitSet rows = new BitSet();
  final SequencedSet<Claim> others = new LinkedHashSet<>();
  final CompletableFuture<Void> settled = new CompletableFuture<>();

  Claim(boolean isLate) {
    this.isLate = isLate;
  }

  /** Those of the heads that its maker is to read. Others are reading the rest. */
  public BitSet rows() {
    return rows;
  }

  /** Ends once those others have. */
  public CompletableFuture<Void> awaitOthers() {
    return CompletableFuture.allOf(
        others.stream().map(it -> it.settled).toArray(CompletableFuture<?>[]::new));
  }
}
