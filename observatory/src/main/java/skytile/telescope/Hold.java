package skytile.telescope;

import java.util.Optional;
import skytile.world.BadInput;

/** Why the head of a watched folder's queue cannot go. */
final class Hold extends Exception {
  final boolean mayPass;

  private Hold(boolean mayPass, Arrival at, String reason) {
    String state = mayPass ? "waiting" : "holding the queue";
    super(state + " at " + at.name() + ": " + reason, null, false, false);
    this.mayPass = mayPass;
  }

  /** It may pass by itself. */
  static Hold waiting(Arrival at, String reason) {
    return new Hold(true, at, reason);
  }

  static void waitIf(Arrival at, Optional<String> reason) throws Hold {
    if (reason.isPresent()) {
      throw waiting(at, reason.get());
    }
  }

  static Hold forAPerson(Arrival at, String reason) {
    return new Hold(false, at, reason);
  }

  static Hold faultIn(Arrival at, BadInput fault) {
    return forAPerson(
        at, fault.getMessage() + "\nMend it, or give it up by adding .skip to its name.");
  }
}
