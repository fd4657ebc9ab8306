package skytile.world;

/** Checks that stay on in production. */
public final class Invariants {
  /** A bug, after which the state that was being changed cannot be trusted. */
  public static final class Broken extends IllegalStateException {
    private Broken(String invariant) {
      super("broken invariant: " + invariant);
    }
  }

  private Invariants() {}

  public static void check(boolean holds, String invariant) {
    if (!holds) {
      throw new Broken(invariant);
    }
  }
}
