package skytile.save.access;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.save.ledger.LedgerStateMachine;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/** Sends requests to the leader, and retries after a failure or a change of leader. */
final class LeaderCalls {

  private final Scheduler loop;
  private final Peers peers;
  private final Set<Call<?>> open = new LinkedHashSet<>();
  private volatile int leader = Heartbeat.NOBODY;

  LeaderCalls(Scheduler loop, Peers peers, Heartbeat heartbeat) {
    this.loop = loop;
    this.peers = peers;
    heartbeat.onAnswer(
        () -> {
          if (heartbeat.leader() != leader) {
            leader = heartbeat.leader();
            List.copyOf(open).forEach(Call::send);
          }
        });
  }

  /** Whether the last known leader is in another site. Any thread may ask. */
  boolean isFar() {
    return !peers.distances().isNear(leader);
  }

  /** Any thread may call. The future completes on any thread. */
  <R> CompletableFuture<R> call(Request<R> request, Duration limit) {
    return call(request, limit, _ -> false);
  }

  /**
   * The same for a request that changes something.
   *
   * @param isInconclusive the answers that do not say what another copy of it has done, or may yet
   *     do. Once it has been sent twice, such an answer fails the call, whose outcome is then open
   */
  <R> CompletableFuture<R> call(Request<R> request, Duration limit, Predicate<R> isInconclusive) {
    Call<R> call = new Call<>(request, limit, isInconclusive);
    loop.execute(
        () -> {
          open.add(call);
          call.send();
          Futures.whenDone(call.result, () -> loop.execute(call::close));
        });
    return Futures.within(loop, limit, call.result, call::whyLate);
  }

  private final class Call<R> {
    private final Request<R> request;
    private final Duration limit;
    private final Predicate<R> isInconclusive;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private CompletableFuture<R> attempt = LedgerStateMachine.notLeading();
    private String lastFailure = "";
    private int copies;

    Call(Request<R> request, Duration limit, Predicate<R> isInconclusive) {
      this.isInconclusive = isInconclusive;
      this.request = request;
      this.limit = limit;
    }

    void send() {
      if (leader == Heartbeat.NOBODY || result.isDone()) {
        return;
      }
      CompletableFuture<R> earlier = attempt;
      CompletableFuture<R> sent = peers.call(leader, request, limit);
      attempt = sent;
      earlier.cancel(false);
      copies++;
      Futures.listen(sent, this::answered, failure -> loop.execute(() -> failed(sent, failure)));
    }

    private void answered(R answer) {
      if (isInconclusive.test(answer)) {
        loop.execute(() -> passIfSentOnce(answer));
      } else {
        result.complete(answer);
      }
    }

    private void passIfSentOnce(R answer) {
      if (copies == 1) {
        result.complete(answer);
      } else {
        result.completeExceptionally(
            new Unavailable("the way to the leader broke, so the outcome is open; send it again"));
      }
    }

    @SuppressWarnings("ReferenceEquality") // Only the newest attempt's failure counts.
    private void failed(CompletableFuture<R> sent, Throwable failure) {
      if (failure instanceof BadInput) {
        result.completeExceptionally(failure);
      } else if (sent == attempt) {
        lastFailure = "; the last failure was: " + failure.getMessage();
        Futures.unlessDone(
            loop,
            Timeouts.RETRY,
            result,
            () -> {
              if (sent == attempt) {
                send();
              }
            });
      }
    }

    String whyLate() {
      if (copies == 0) {
        return peers
            .protocol()
            .mismatch()
            .orElse("no leader with a majority has been heard from yet");
      }
      return "timed out after %s s waiting for node %s".formatted(limit.toSeconds(), leader)
          + ", the last known leader, which may be busy, out of reach or without a majority"
          + lastFailure;
    }

    void close() {
      open.remove(this);
      attempt.cancel(false);
    }
  }
}
