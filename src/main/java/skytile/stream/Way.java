package skytile.stream;

/**
 * How a span's alerts get to a node: whole, sifted by the tile owners, or by {@link Picking}. It
 * changes nothing that the subscriber receives.
 */
record Way(Sieve sieve, boolean isPicked) {
  static final Way WHOLE = new Way(Sieve.NONE, false);
  static final Way PICKED = new Way(Sieve.NONE, true);

  static Way sifted(Sieve sieve) {
    return new Way(sieve, false);
  }
}
