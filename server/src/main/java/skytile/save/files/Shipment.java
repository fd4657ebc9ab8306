package skytile.save.files;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.save.files.LocalFiles.PutFile;
import skytile.world.Futures;
import skytile.world.World;

/**
 * One file on its way to the voters. It is encoded once, and crosses to each far zone once: the
 * first voter that is asked there passes it on to the others. If that one fails or falls silent,
 * they are sent their own copies. The control thread owns this.
 */
final class Shipment {
  /** The voter by which the file enters a far zone. */
  private record Gate(int node, CompletableFuture<Boolean> receipt) {}

  /** Copying less is quicker than a change of threads. */
  private static final int ENCODED_IN_PLACE_BYTES = 64 << 10;

  private final World world;
  private final Peers peers;
  private final PutFile put;
  private final Map<String, Gate> gates = new HashMap<>();
  private @Nullable CompletableFuture<Peers.Encoded<Boolean>> encoded;

  Shipment(World world, Peers peers, PutFile put) {
    this.world = world;
    this.peers = peers;
    this.put = put;
  }

  int bytes() {
    return put.bytes().length;
  }

  /** Completes once the voter has synced the file. Cancelling it stops the transfer. */
  CompletableFuture<Boolean> sendTo(int voter, Duration limit) {
    if (voter == peers.self()) {
      return peers.call(voter, put, limit);
    }
    CompletableFuture<Boolean> receipt = new CompletableFuture<>();
    Optional<Gate> earlier =
        peers
            .member(voter)
            .filter(_ -> !peers.distances().isNear(voter))
            .map(Member::place)
            .map(place -> gates.putIfAbsent(place, new Gate(voter, receipt)));
    earlier.ifPresentOrElse(
        gate -> sendThrough(gate, voter, limit, receipt), () -> sendWhole(voter, limit, receipt));
    return receipt;
  }

  private void sendThrough(
      Gate gate, int voter, Duration limit, CompletableFuture<Boolean> receipt) {
    CompletableFuture<Boolean> passed =
        peers.call(
            gate.node(),
            new FileRelay.PassFile(put.name(), put.isLogged(), voter, limit.toMillis()),
            limit);
    Runnable callOff = () -> passed.cancel(false);
    Futures.whenDone(receipt, callOff);
    Futures.listen(gate.receipt(), _ -> {}, _ -> callOff.run());
    peers.health().watch(gate.node(), passed, limit, callOff);
    Futures.listen(world.loop(), passed, receipt::complete, _ -> sendWhole(voter, limit, receipt));
  }

  private void sendWhole(int voter, Duration limit, CompletableFuture<Boolean> receipt) {
    if (encoded == null) {
      encoded =
          CompletableFuture.supplyAsync(
              () -> peers.encode(put),
              bytes() <= ENCODED_IN_PLACE_BYTES ? Runnable::run : world.workers());
    }
    Futures.listen(
        encoded,
        message -> {
          if (!receipt.isDone()) {
            CompletableFuture<Boolean> call = peers.call(voter, message, limit);
            Futures.whenDone(receipt, () -> call.cancel(false));
            Futures.listen(call, receipt::complete, receipt::completeExceptionally);
          }
        },
        receipt::completeExceptionally);
  }
}
