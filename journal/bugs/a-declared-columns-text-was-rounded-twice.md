# A declared column's text was rounded twice

**Found by** sending awkward values in every format. The `float` 7.038531e-26 came back one step off, and a `long` took 4503599627370497.5 as whole.

**Cause.** Every real was parsed as a double first. That double may lie just halfway between two floats, or be whole where the text is not. Of the same kind: 1e-400 was `false`; a 19-digit integer went to a `float` through a double; a VOTable's `float` turned 1e39 into an infinity and 16777217 into the `int` 16777216; and STIL places FITS ASCII's implied point by multiplying, so that 35 in `F5.2` is not 0.35.

**Fix.** `Row` keeps a declared column's reading beside a field's. Fields keep the old values, also where both read one column, or else an earlier upload would become a 409. `Rounding` parses a text again only if its double may be such a tie, and scans its digits only if the double is whole and is zero or written in over 15 characters. FITS ASCII reals are taken from their text, unless `TSCAL` or `TZERO` makes them computed doubles.

**Not chosen.** Parsing by the declared type would parse every cell of a shared column twice. `BigDecimal` would allocate for every cell.

**Cost.** A usual cell gains a few comparisons and stores, and no allocation. A declared real in FITS ASCII is parsed twice. Neither was timed.

**Test.** `DeclaredDigitsTest`, against `Float.parseFloat` and `BigDecimal`.
