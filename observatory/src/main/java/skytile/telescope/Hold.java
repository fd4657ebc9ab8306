package skytile.telescope;

import java.util.Optional;
import skytile.world.BadInput;

/** Why the head of a watched folder's queue cannot go. */
final class Hold extends Exception {
  private Hold(String state, Arrival at, String reason) {
    super(state + " at " + at.name() + ": " + reason, null, false, false);
  }

  /** It may pass by itself. */
  static Hold waiting(Arrival at, String reason) {
    return new Hold("waiting", at, reason);
  }

  static void waitIf(Arrival at, Optional<String> reason) throws Hold {
    if (reason.isPresent()) {
      throw waiting(at, reason.get());
    }
  }

  static Hold forAPerson(Arrival at, String reason) {
    return new Hold("holding the queue", at, reason);
  }

  static Hold faultIn(Arrival at, BadInput fault) {
    return forAPerson(
        at, fault.getMessage() + "\nMend it, or give it up by adding .skip to its name.");
  }
}
