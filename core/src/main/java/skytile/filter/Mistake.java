package skytile.filter;

import skytile.world.BadInput;

/** A mistake at a place in an expression. */
public final class Mistake extends BadInput {
  private final String problem;

  Mistake(String place, String problem) {
    super(place + ": " + problem);
    this.problem = problem;
  }

  /** Without the place, for a caller whose user wrote another text. */
  public String problem() {
    return problem;
  }
}
