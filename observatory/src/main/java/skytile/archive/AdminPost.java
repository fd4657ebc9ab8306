package skytile.archive;

import java.time.Duration;
import java.util.function.Function;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.backup.RunRoutes;
import skytile.world.Unavailable;

/**
 * Asks a running cluster or a mirror for the parts of a backup, as {@link BackupRoutes#snapshot}
 * needs it.
 */
public record AdminPost(Client admin) implements Function<String, byte[]> {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Override
  public byte[] apply(String target) {
    try {
      Reply reply = admin.post(target, PATIENCE);
      if (reply.status() == 410) {
        throw new RunRoutes.OfferLapsed(reply.message());
      }
      return reply.succeeded().body();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("interrupted");
    }
  }
}
