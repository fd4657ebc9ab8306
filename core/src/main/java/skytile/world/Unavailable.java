package skytile.world;

/** A passing fault: the same request may succeed later, or on another node. */
public class Unavailable extends RuntimeException {
  public Unavailable(String message) {
    super(message, null, false, false);
  }
}
