package skytile.serve.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import skytile.exposure.Column;
import skytile.limit.MemoryShare;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.BodyReader;

/**
 * What a node's uploads share: their memory, and what it last heard of the survey. Each upload is
 * read under that and says so in its terms, and the leader refuses terms that are out of date. So a
 * usual upload needs no read of the ledger. Any thread may use it.
 */
final class UploadContext {
  static final int MAX_BODY_BYTES = 384 << 20;

  private final BodyReader bodies =
      new BodyReader(
          MAX_BODY_BYTES, MemoryShare.UPLOADS.bytes(), MemoryShare.UPLOADS.statedBytes() / 3);
  private final IntSupplier leastMemoryMib;
  private final Supplier<CompletableFuture<SurveyDeclarations>> quorumRead;
  private volatile SurveyDeclarations declarations = SurveyDeclarations.NONE;
  private volatile List<Column> usualColumns = List.of();

  /**
   * Knows of nothing at first.
   *
   * @param leastMemoryMib of the nodes that must carry an exposure
   */
  UploadContext(
      IntSupplier leastMemoryMib, Supplier<CompletableFuture<SurveyDeclarations>> quorumRead) {
    this.leastMemoryMib = leastMemoryMib;
    this.quorumRead = quorumRead;
  }

  BodyReader bodies() {
    return bodies;
  }

  int leastMemoryMib() {
    return leastMemoryMib.getAsInt();
  }

  SurveyDeclarations heardDeclarations() {
    return declarations;
  }

  CompletableFuture<SurveyDeclarations> freshDeclarations() {
    return quorumRead
        .get()
        .thenApply(
            fresh -> {
              declarations = fresh;
              return fresh;
            });
  }

  /** Those of the last new exposure that came here, which nearly always are the next one's. */
  List<Column> usualColumns() {
    return usualColumns;
  }

  void savedUnder(List<Column> columns) {
    usualColumns = columns;
  }
}
