package skytile.publish.send;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import skytile.alert.AlertSchema;
import skytile.limit.Origin;
import skytile.limit.StreamLimits;
import skytile.publish.stream.OpenStream;
import skytile.world.World;

/** Takes a node's streams from their alerts' bytes to their sockets. Any thread may use it. */
public final class StreamSender {
  /** Several of the largest blocks fit. */
  private static final long LEAST_BUDGET_BYTES = 36 << 20;

  /** Too many cost a crowd of readers seconds, and too few cost it tenths. */
  private static final int SMALL_WRITES_A_SECOND = 2500;

  final LongSupplier clock;
  final SendMemory memory;
  final Renderer renderer;
  final Lateness lateness;
  final AtomicLong rewinds = new AtomicLong();

  // Marks and ends have turns of their own, so that no alert waits behind them.
  final Turns alertTurns;
  private final Turns markTurns;
  private final Turns endTurns;
  private final Optional<OwnLink> link;

  public StreamSender(World world, StreamLimits limits, OwnLink link) {
    this(
        world,
        Math.max(LEAST_BUDGET_BYTES, limits.live().alertCacheBytes() / 16 * 5),
        limits.live().renders(),
        SMALL_WRITES_A_SECOND,
        Optional.of(link));
  }

  /**
   * Makes one that does not judge its own link.
   *
   * @param budgetBytes for unfinished and unsent blocks. Cached ones may take a third as much, and
   *     rendered histories half
   */
  public StreamSender(World world, long budgetBytes, int renders, int writesPerSecond) {
    this(world, budgetBytes, renders, writesPerSecond, Optional.empty());
  }

  private StreamSender(
      World world, long budgetBytes, int renders, int writesPerSecond, Optional<OwnLink> link) {
    this.link = link;
    clock = world.loop()::nanoTime;
    memory = new SendMemory(budgetBytes);
    alertTurns = new Turns(clock, writesPerSecond, Duration.ofMillis(600));
    markTurns = new Turns(clock, writesPerSecond / 7, Duration.ofMillis(4800));
    endTurns = new Turns(clock, writesPerSecond / 4, Duration.ofMillis(2400));
    HistoryTexts histories = new HistoryTexts(Math.max(0, budgetBytes - LEAST_BUDGET_BYTES) / 2);
    renderer = new Renderer(renders, budgetBytes / 3, histories);
    lateness = new Lateness(world.loop(), world.senders(), link);
  }

  /** Throws {@code Unavailable} while a client's new streams should go to another node. */
  public void requireRoom(Origin client) {
    link.ifPresent(it -> it.requireRoom(client));
  }

  /** Streams until the subscription ends or fails, or the connection closes. */
  public void connect(
      OpenStream stream,
      Function<AlertSchema, StreamFormat> formats,
      Framing framing,
      StreamSocket socket) {
    new BlockWriter(this, stream, formats, framing, socket).start();
  }

  Duration takeMarkTurn() {
    return markTurns.takeAfter(alertTurns);
  }

  Duration takeEndTurn() {
    return endTurns.takeAfter(alertTurns);
  }

  /** How late this node itself is in handing alerts to readers that keep up. */
  public Duration lateness() {
    return lateness.latest();
  }

  /** How often a stream has gone back for blocks that were dropped. */
  public long rewinds() {
    return rewinds.get();
  }

  /** The memory that unsent blocks keep alive. */
  public long unsentBytes() {
    return memory.unsentBytes();
  }
}
