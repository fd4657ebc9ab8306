package skytile.save.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import skytile.cluster.Peers;
import skytile.cluster.Request;

/**
 * A node of release 3.1 that starts takes no upload until most voters have said whether a restore
 * left them a note. This release keeps losses in the log, and so says that it has none.
 */
public final class RestoreNote {
  /** Only release 3.1 asks. */
  public record ReadRestoreNote() implements Request<Optional<Boolean>> {
    @Override
    public boolean crossesEpochs() {
      return true;
    }
  }

  private RestoreNote() {}

  public static void deny(Peers peers) {
    peers.handle(ReadRestoreNote.class, _ -> completedFuture(Optional.empty()));
  }
}
