package skytile.save.chips;

import java.util.List;
import java.util.Optional;
import skytile.exposure.ChipRows;
import skytile.exposure.Exposure;
import skytile.exposure.GivenCoverage;

/** Chips that may be saved now. Any one thread at a time may use them. */
interface DueChips {
  /** Empty if they must wait for more after all. Throws what a whole upload would. */
  Optional<Exposure> assemble(int maxRows);

  /** Those of the exposure that was assembled. */
  List<ChipRows> chips();

  GivenCoverage coverage();
}
