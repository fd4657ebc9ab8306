package skytile.telescope;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;
import skytile.client.Client;
import skytile.client.Client.SavedExposure;
import skytile.exposure.Exposure;
import skytile.telescope.Numbering.Step;
import skytile.world.Unavailable;

/**
 * Whether a staged exposure has the positions and fluxes of a saved one, in any order. Its content
 * hash cannot tell, since that covers the time and the chips too, which a release may read anew.
 */
record SavedRows(Staged staged, Supplier<Client> client)
    implements BiPredicate<Step, SavedExposure> {
  @Override
  public boolean test(Step step, SavedExposure saved) {
    int[] rows = of(staged.exposure(step.group(), step.id()));
    try {
      return Arrays.equals(rows, published(saved.exposureId()).sorted().toArray());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("interrupted while reading exposure " + saved.exposureId());
    }
  }

  /** A hash of each row, rising. */
  static int[] of(Exposure own) {
    return IntStream.range(0, own.size())
        .map(row -> Objects.hash(own.ra()[row], own.dec()[row], own.flux()[row]))
        .sorted()
        .toArray();
  }

  private IntStream published(long id) throws InterruptedException {
    IntStream.Builder rows = IntStream.builder();
    new PublishedAlerts(client.get())
        .read(
            id,
            id,
            alert -> {
              GenericRecord row = (GenericRecord) alert.decode().get("detection");
              rows.add(Objects.hash(row.get("ra"), row.get("dec"), row.get("flux")));
            });
    return rows.build();
  }
}
