package skytile.cluster;

import skytile.world.Unavailable;

/** A node met a bug in answering a request. Another node may answer it, but that one will not. */
final class HandlerFault extends Unavailable {
  HandlerFault(String message) {
    super(message);
  }
}
