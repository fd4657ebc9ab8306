package skytile.save.files;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.save.files.LocalFiles.PutFile;
import skytile.world.Futures;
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
  private final Map<FileName, CompletableFuture<byte[]>> awaited = new HashMap<>();

  public FileRelay(World world, Peers peers, LocalFiles files) {
    this.world = world;
    this.peers = peers;
    this.files = files;
    files.onArrival(
        (name, bytes) ->
            Optional.ofNullable(awaited.remove(name)).ifPresent(it -> it.complete(bytes)));
    peers.handleWhileWanted(
        PassFile.class, (pass, asker) -> Futures.on(world.loop(), () -> pass(pass, asker)));
  }

  private CompletableFuture<Boolean> pass(PassFile pass, Requester asker) {
    Duration limit = Duration.ofMillis(pass.limitMillis());
    return files
        .readIfArrived(pass.name())
        .orElseGet(() -> arrival(pass.name(), limit))
        .thenComposeAsync(
            // A slow voter must not gather a queue of files that nobody waits for.
            bytes ->
                asker.awaits(
                    world.loop(),
                    peers.call(
                        pass.voter(), new PutFile(pass.name(), bytes, pass.isLogged()), limit)),
            world.workers());
  }

  private CompletableFuture<byte[]> arrival(FileName name, Duration limit) {
    CompletableFuture<byte[]> bytes = awaited.computeIfAbsent(name, _ -> new CompletableFuture<>());
    Futures.whenDone(bytes, () -> awaited.remove(name, bytes));
    return Futures.within(world.loop(), limit, bytes, () -> name + " has not come");
  }
}
