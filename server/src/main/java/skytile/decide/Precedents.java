package skytile.decide;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The history that a batch is decided after.
 *
 * @param committed the log has the decisions up to here, so the tiles have them or soon will
 * @param pending the batches after that, oldest first. No tile may append them yet
 */
record Precedents(long committed, List<CompletableFuture<Ruling>> pending) {}
