package skytile.association;

/** The two forms of the rule. An exposure is always decided by that of its recipe. */
public enum Rule {
  /** Recipes 2 and 3 weigh an object by its count, against the crowd of detections. */
  BY_COUNT,

  /**
   * Recipe 4 also weighs it by its age, against the {@link OneOffs} that have piled up, and fits
   * the scatter to each detection's strength.
   */
  BY_AGE;

  public static Rule ofRecipe(int recipe) {
    return recipe >= 4 ? BY_AGE : BY_COUNT;
  }
}
