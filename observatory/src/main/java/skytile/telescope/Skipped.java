package skytile.telescope;

import java.util.ArrayList;
import java.util.List;
import skytile.exposure.BadRow;
import skytile.exposure.CheckedExposure;

/** The bad rows that were left out at the user's wish: all counted, and the first listed. */
final class Skipped {
  private static final int MAX_LISTED = 100;

  private final List<BadRow> listed = new ArrayList<>();
  private long count;

  void add(BadRow row) {
    count++;
    if (listed.size() < MAX_LISTED) {
      listed.add(row);
    }
  }

  void add(CheckedExposure checked) {
    checked.badRows().forEach(this::add);
    count += checked.badRowCount() - checked.badRows().size();
  }

  void report(IngestOutput output) {
    listed.forEach(row -> output.note("skipped " + row.message()));
    if (count > listed.size()) {
      output.note("skipped " + (count - listed.size()) + " more bad rows");
    }
  }
}
