package skytile.telescope;

import java.util.function.Supplier;
import skytile.client.Client;
import skytile.world.BadInput;

/** A client that outlasts a change of the token or the authority. For one thread. */
public final class Connection implements Supplier<Client>, AutoCloseable {
  private final Supplier<Client> opener;
  private Client client;
  private long authorityMillis;

  /** The opener reads the token and the authority anew each time. */
  public Connection(Supplier<Client> opener) {
    this.opener = opener;
    client = opener.get();
    authorityMillis = authorityMillis();
  }

  /** An untrusted node looks like an outage, so a new authority is read before it is needed. */
  @Override
  public Client get() {
    if (authorityMillis != authorityMillis()) {
      reopen();
    }
    return client;
  }

  void reopen() {
    authorityMillis = authorityMillis();
    try {
      Client fresh = opener.get();
      client.close();
      client = fresh;
    } catch (BadInput _) {
      // The file is half written, or was a pipe. The old client serves until the next failure.
    }
  }

  private long authorityMillis() {
    return client.endpoints().ca().map(file -> file.toFile().lastModified()).orElse(0L);
  }

  @Override
  public void close() {
    client.close();
  }
}
