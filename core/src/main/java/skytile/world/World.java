package skytile.world;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Time, threads and chance, as a node's logic sees them. The simulation runs all of them on one
 * thread from one seed, so logic never blocks on a future, sleeps or starts a thread.
 *
 * <p>Work has three classes, which share no pool: <em>saving and deciding</em> (workers, readers,
 * files and background), on which no subscriber can put anything; <em>live delivery</em>; and
 * <em>queries</em>.
 *
 * @param loop the clock and the control thread
 * @param workers the computing that saving, deciding and appending wait for
 * @param readers the resolver's reads of tiles, so that a slow disk keeps no upload or append from
 *     a worker
 * @param files writes and reads of exposure files, so that an acknowledgment waits behind no tile
 * @param background a few threads for the node's upkeep: flushes, merges, scrubs and repairs
 * @param delivery reads and builds what live subscribers and mirrors wait for, and where streams
 *     start
 * @param queries all else that anyone may ask for: look-ups, replays and copies
 * @param senders filters, renders and writes streams. They never wait for a disk, so a node whose
 *     disk is stuck can still serve or cut its streams
 * @param slowSenders the same for large blocks that must be rendered, for costly filters and for
 *     streams that are behind. They give way as queries do
 * @param random safe on any thread
 */
public record World(
    Scheduler loop,
    Executor workers,
    Executor readers,
    Executor files,
    Executor background,
    SharedPool delivery,
    SharedPool queries,
    SharedPool senders,
    SharedPool slowSenders,
    RandomGenerator random) {}
