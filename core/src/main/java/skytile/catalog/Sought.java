package skytile.catalog;

/** A direction whose nearest row is being sought, and the best row so far. */
final class Sought {
  /** Whether only the rows count whose own radius holds it. */
  final boolean usesOwnRadii;

  double x;
  double y;
  double z;

  /** To the best row, or before there is one, the most that counts. */
  double chordSquared;

  int row;
  long place;

  Sought(boolean usesOwnRadii) {
    this.usesOwnRadii = usesOwnRadii;
  }

  /** Of rows that are equally near, the first in the table wins. */
  void offer(double itsChordSquared, int itsRow, long itsPlace) {
    if (itsChordSquared < chordSquared || (itsChordSquared == chordSquared && itsRow < row)) {
      chordSquared = itsChordSquared;
      row = itsRow;
      place = itsPlace;
    }
  }
}
