package skytile.bench;

import java.io.IOException;
import java.net.URI;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLSocketFactory;

/** What each client of a {@link Flood} repeats. */
interface Flooder {
  /**
   * The node, and who is told what it answers.
   *
   * @param statuses are HTTP's, or stand for the like
   */
  record Target(URI node, SSLSocketFactory tls, IntConsumer statuses, LongConsumer bytes) {
    Target withoutSuccesses() {
      return new Target(
          node,
          tls,
          status -> {
            if (status >= 400) {
              statuses.accept(status);
            }
          },
          bytes);
    }
  }

  /** Whether it takes each new exposure, and so has a claim to a share of the link. */
  boolean isLive();

  /** Asks over one connection, and says whether it was served to the end. */
  boolean ask(int client, Target target) throws IOException;
}
