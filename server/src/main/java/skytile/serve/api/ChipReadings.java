package skytile.serve.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import skytile.exposure.Column;
import skytile.save.chips.ChipDigest;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.save.chips.ChipRequests.EarlierReading;
import skytile.table.Mapping;
import skytile.table.UnitsHistory;
import skytile.world.BadInput;

/**
 * The body of a request of chips, under the survey's units. A resend is read under each that the
 * survey has ever stated. That is safe, since only the reading with the saved content is taken.
 */
final class ChipReadings {
  record Reading(ChipBody body, Summary summary) {
    private boolean differsFrom(Reading other) {
      return !summary.digest().equals(other.summary.digest())
          || !body.coverage().equals(other.body.coverage());
    }
  }

  /** What is kept of a reading while its request waits. */
  record Summary(ChipDigest digest, UploadAnswers.Counts counts) {}

  private final UnitsHistory units;
  private final boolean asInRelease50;
  private final Mapping bare;
  private final Function<Mapping, Reading> reader;
  private final LongConsumer holdBytes;

  /** By the statement of units. All but the first differ from the first. */
  private final SequencedMap<String, Reading> readings = new LinkedHashMap<>();

  private boolean hasEarlier;

  /** It tells {@code holdBytes} how much its rows take, whenever that grows. */
  ChipReadings(
      UnitsHistory units,
      boolean asInRelease50,
      List<Column> columns,
      Function<Mapping, Reading> reader,
      LongConsumer holdBytes) {
    this.units = units;
    this.asInRelease50 = asInRelease50;
    this.bare = Mapping.NONE.with(columns);
    this.reader = reader;
    this.holdBytes = holdBytes;
  }

  /** As a new exposure's. If that is refused, a resend's is the first that can be read. */
  ChipBody first(BooleanSupplier isResend) {
    try {
      add(units.applyTo(bare, asInRelease50));
    } catch (BadInput fault) {
      if (fault instanceof BadInput.TooLarge || !isResend.getAsBoolean()) {
        throw fault;
      }
      addEarlier(units.resendMappings(bare));
      if (readings.isEmpty()) {
        throw fault;
      }
    }
    return readings.firstEntry().getValue().body();
  }

  /** For a request with a receipt. */
  ChipBody withEarlier() {
    ChipBody first = first(() -> true);
    addEarlier(others());
    return first.with(
        readings.entrySet().stream()
            .skip(1)
            .map(it -> new EarlierReading(it.getKey(), it.getValue().body()))
            .toList());
  }

  List<Summary> summaries(boolean isSaved) {
    if (isSaved) {
      addEarlier(others());
    }
    return readings.values().stream().map(Reading::summary).toList();
  }

  private List<Mapping> others() {
    return asInRelease50 ? units.resendMappings(bare) : units.earlierMappings(bare);
  }

  private void addEarlier(List<Mapping> mappings) {
    for (Mapping mapping : hasEarlier ? List.<Mapping>of() : mappings) {
      try {
        add(mapping);
      } catch (BadInput _) {
        // Then it was not saved under those.
      }
    }
    hasEarlier = true;
  }

  private void add(Mapping mapping) {
    Reading next = reader.apply(mapping);
    if (Optional.ofNullable(readings.firstEntry())
        .map(Map.Entry::getValue)
        .map(next::differsFrom)
        .orElse(true)) {
      readings.put(mapping.surveyUnits().toString(), next);
    }
    holdBytes.accept(readings.values().stream().mapToLong(it -> it.body().bytes()).sum());
  }
}
