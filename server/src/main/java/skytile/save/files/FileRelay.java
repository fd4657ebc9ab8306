package skytile.save.files;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.cluster.Timeouts;
import skytile.save.files.LocalFiles.PutFile;
import skytile.world.Futures;
import skytile.world.Watch;
import skytile.world.World;

/**
 * The far end of a {@link Shipment}: passes a file that comes here on to another voter of this
 * zone. That voter gets an ordinary {@link PutFile}, later than the sender's request, so its
 * receipt means what any other does. The control thread owns this.
 */
public final class FileRelay {
  /**
   * Asks a node, to which the file is being sent, to have that voter sync it too. The answer is
   * that voter's receipt.
   */
  public record PassFile(FileName name, boolean isLogged, int voter, long limitMillis)
      implements Request<Boolean> {}

  private final World world;
  private final Peers peers;
  private final LocalFiles files;
  private final Watch arrivals;

  public FileRelay(World world, Peers peers, LocalFiles files) {
    this.world = world;
    this.peers = peers;
    this.files = files;
    this.arrivals = new Watch(world.loop());
    files.onArrival((_, _) -> arrivals.signal());
    peers.handleWhileWanted(
        PassFile.class, (pass, asker) -> Futures.on(world.loop(), () -> pass(pass, asker)));
  }

  private CompletableFuture<Boolean> pass(PassFile pass, Requester asker) {
    Duration limit = Duration.ofMillis(pass.limitMillis());
    return arrivals
        .until(() -> files.canRead(pass.name()) || asker.hasLeft(), limit)
        .thenCompose(_ -> files.read(pass.name()))
        .thenComposeAsync(
            bytes -> {
              var call =
                  peers.call(pass.voter(), new PutFile(pass.name(), bytes, pass.isLogged()), limit);
              dropOnceLeft(call, asker);
              return call;
            },
            world.workers());
  }

  /** A slow voter must not gather a queue of files that nobody waits for. */
  private void dropOnceLeft(CompletableFuture<?> call, Requester asker) {
    if (asker.hasLeft()) {
      call.cancel(false);
    } else {
      Futures.unlessDone(world.loop(), Timeouts.HEARTBEAT, call, () -> dropOnceLeft(call, asker));
    }
  }
}
