package skytile.save.ledger;

import java.util.Optional;

/**
 * One change to what a survey has declared.
 *
 * @param number its place among all of the survey's, from 1. A loss may take the last ones back
 * @param afterExposure the last exposure that was saved before it, or 0
 * @param document JSON, which the ledger never reads. Empty if this change is a removal
 */
public record LoggedDeclaration(
    long number, long afterExposure, String kind, String name, Optional<String> document) {
  /** What a declaration costs beside its texts. */
  private static final int OVERHEAD_CHARS = 64;

  public boolean isOf(String otherKind, String otherName) {
    return kind.equals(otherKind) && name.equals(otherName);
  }

  int chars() {
    return OVERHEAD_CHARS + kind.length() + name.length() + document.orElse("").length();
  }

  /** Such as "topic bright", or "camera" for a kind of which there is only one. */
  public String describe() {
    return (kind + " " + name).strip();
  }
}
