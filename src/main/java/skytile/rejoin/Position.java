package skytile.rejoin;

/** A place in the log. Of two logs, Raft prefers the one that ends at the greater position. */
public record Position(long term, long index) implements Comparable<Position> {
  /** The end of a log that was lost, or never held. */
  public static final Position NONE = new Position(0, -1);

  /** The end of a log that was just founded. */
  public static final Position FOUNDING = new Position(1, 0);

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isBelow(Position other) {
    return compareTo(other) < 0;
  }

  public Position max(Position other) {
    return isBelow(other) ? other : this;
  }

  @Override
  public String toString() {
    return equals(NONE) ? "nothing" : "entry " + index + " of term " + term;
  }
}
