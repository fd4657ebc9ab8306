package skytile.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Member;
import skytile.save.log.ReplicatedLog;

/** A scratch log, as for a {@link WarmUp}: one voter that always leads, and keeps all in memory. */
final class InMemoryLog implements ReplicatedLog {
  private final List<byte[]> entries = new CopyOnWriteArrayList<>();
  private @Nullable Listener listener;

  @Override
  public synchronized void start(Listener fed) {
    listener = fed;
    fed.leading(1);
  }

  /** What it feeds, once it has started. */
  synchronized Listener listener() {
    return Objects.requireNonNull(listener);
  }

  @Override
  public synchronized CompletableFuture<Long> append(byte[] entry) {
    entries.add(entry);
    long index = entries.size();
    listener().apply(index, entry);
    return completedFuture(index);
  }

  @Override
  public CompletableFuture<Void> confirmLead() {
    return completedFuture(null);
  }

  @Override
  public byte[] read(long index) {
    return entries.get((int) index - 1);
  }

  @Override
  public void trim(long index, byte[] snapshot) {}

  @Override
  public CompletableFuture<Void> handOver(int node) {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> setVoters(List<Member> voters) {
    return completedFuture(null);
  }

  @Override
  public List<Integer> voters() {
    return List.of(0);
  }

  @Override
  public boolean wasLedWithin(Duration duration) {
    return true;
  }

  @Override
  public String waitingFor() {
    return "";
  }
}
