package skytile.filter;

import java.util.BitSet;

/**
 * A condition's value in each row, in SQL's logic: true, false, or neither when it is unknown. The
 * operations overwrite their operands.
 */
record Truth(BitSet yes, BitSet no) {
  /** True in these rows, and false in all others. */
  static Truth known(BitSet yes, int size) {
    BitSet no = (BitSet) yes.clone();
    no.flip(0, size);
    return new Truth(yes, no);
  }

  Truth not() {
    return new Truth(no, yes);
  }

  Truth and(Truth other) {
    yes.and(other.yes);
    no.or(other.no);
    return this;
  }
}
