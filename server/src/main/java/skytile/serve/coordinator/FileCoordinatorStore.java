package skytile.serve.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import skytile.save.consumers.CoordinatorState;
import skytile.save.consumers.CoordinatorState.Write;
import skytile.store.CorruptData;
import skytile.wire.Envelope;
import skytile.world.Disk;

/**
 * A mirror's store: one synced file with the whole state, and one for each later write. Those name
 * their epoch and their turn, so any that a crash has left from before that file are void. Its
 * calls block.
 */
public final class FileCoordinatorStore implements CoordinatorStore {
  private static final String WHOLE = "whole";
  private static final String WRITE = "write-";
  private static final int MAX_WRITES = 1000;

  private final Supplier<Disk> folder;
  private CoordinatorState state = new CoordinatorState();
  private int writes;

  /** The folder is asked for only once a consumer has a group. */
  public FileCoordinatorStore(Supplier<Disk> folder) {
    this.folder = folder;
  }

  @Override
  public synchronized CompletableFuture<Write> claim() {
    Disk disk = folder.get();
    state = load(disk);
    state.apply(Write.claim(ThreadLocalRandom.current().nextLong()));
    compact(disk);
    return completedFuture(state.whole());
  }

  @Override
  public synchronized CompletableFuture<Boolean> write(Write write) {
    Disk disk = folder.get();
    disk.write(WRITE + writes++, Envelope.encode(write));
    state.apply(write);
    if (writes == MAX_WRITES) {
      compact(disk);
    }
    return completedFuture(state.hasCounted(write));
  }

  /** A copy of the survey's commits, with those that are stored here. It changes no file. */
  public synchronized CommitCopy addTo(CommitCopy copy) {
    return copy.plus(load(folder.get()).whole().entries());
  }

  private static CoordinatorState load(Disk disk) {
    CoordinatorState stored = new CoordinatorState();
    read(disk, WHOLE).ifPresent(stored::restore);
    for (int at = 0; disk.has(WRITE + at); at++) {
      read(disk, WRITE + at).ifPresent(stored::apply);
    }
    return stored;
  }

  private void compact(Disk disk) {
    disk.write(WHOLE, Envelope.encode(state.whole()));
    disk.list().stream().filter(it -> it.startsWith(WRITE)).forEach(disk::delete);
    writes = 0;
  }

  /** Starting afresh would make most consumers skip to the end, so only an operator may. */
  private static Optional<Write> read(Disk disk, String name) {
    String damage =
        "the file consumers/%s is damaged. Put the folder back from a copy, or warn Kafka's consumers and delete it"
            .formatted(name);
    return disk.read(name)
        .map(
            bytes ->
                Envelope.decode(Write.class, bytes, name)
                    .orElseThrow(() -> new CorruptData(damage)));
  }
}
