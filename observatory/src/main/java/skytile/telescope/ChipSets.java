package skytile.telescope;

import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.exposure.Ids;
import skytile.telescope.FileReading.Source;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Refuses an exposure that comes as chip files and lacks some, since none can be added later. */
final class ChipSets {
  /** The usual chips are those with detections in so many of the last published ids. */
  private static final int RECENT_IDS = 2;

  /** So large a part of them may lack a file, since a chip may die or detect nothing. */
  private static final double MAX_ABSENT = 0.1;

  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Staged staged;
  private final Map<String, BitSet> withoutRows;
  private final Map<Integer, Integer> exposuresInTable = new HashMap<>();

  ChipSets(Staged staged, List<Path> missingChips) {
    this.staged = staged;
    withoutRows = bySet(Stream.concat(staged.emptyFiles().stream(), missingChips.stream()));
    staged.groups().stream()
        .flatMap(spooled -> spooled.tables.stream())
        .forEach(table -> exposuresInTable.merge(table, 1, Integer::sum));
  }

  /** The chips of these files, by {@link #setOf}. */
  static Map<String, BitSet> bySet(Stream<Path> files) {
    Map<String, BitSet> chips = new HashMap<>();
    files.forEach(
        file ->
            FileNames.chip(file)
                .ifPresent(chips.computeIfAbsent(setOf(file), _ -> new BitSet())::set));
    return chips;
  }

  static String describe(BitSet absent, String which) {
    return "%s of the %s have no file yet, such as chip %s. For a chip that will not come, create an empty file named as its own, with %s added"
        .formatted(absent.cardinality(), which, absent.nextSetBit(0), FileNames.MISSING);
  }

  /** Holds each to the chips that are given, or else to the usual ones. */
  void check(List<Step> fresh, Optional<BitSet> given, Optional<Client> client)
      throws InterruptedException {
    List<SpooledExposure> sets =
        fresh.stream()
            .map(Step::group)
            .filter(spooled -> isChipFiles(spooled, given.isPresent()))
            .toList();
    BitSet usual =
        given.isEmpty() && client.isPresent() && !sets.isEmpty()
            ? recent(client.get())
            : new BitSet();
    for (SpooledExposure spooled : sets) {
      BitSet absent = (BitSet) given.orElse(usual).clone();
      absent.andNot(spooled.chips);
      absent.andNot(
          withoutRows.getOrDefault(setOf(staged.firstSource(spooled).file()), new BitSet()));
      if (absent.cardinality() > (given.isPresent() ? 0 : MAX_ABSENT * usual.cardinality())) {
        throw new BadInput(
            "%s: %s; or send it as it is, with --chips any"
                .formatted(
                    spooled.stamp,
                    describe(
                        absent, given.isPresent() ? "--chips" : "chips of the last exposures")));
      }
      usual.or(spooled.chips);
    }
  }

  /** Unasked, this leaves alone tables of several chips or exposures, such as light curves. */
  private boolean isChipFiles(SpooledExposure spooled, boolean isAsked) {
    Source first = staged.firstSource(spooled);
    String name = FileNames.nameOf(first.file());
    boolean isNamedAsAChip =
        !name.equals(FileNames.withoutChip(name))
            || (!first.namesItsChip()
                && name.matches("[0-9]+\\.[^0-9]*")
                && FileNames.chip(first.file()).isPresent());
    return (spooled.spansFiles || isNamedAsAChip)
        && (isAsked
            || (spooled.chips.cardinality() <= spooled.tables.size()
                && spooled.tables.stream()
                    .allMatch(table -> exposuresInTable.getOrDefault(table, 0) == 1)));
  }

  /** The same for all the chip files of one exposure. */
  static String setOf(Path file) {
    String name = FileNames.nameOf(file);
    String stem = FileNames.withoutChip(name).replace(FileNames.MISSING, "");
    return file.toAbsolutePath().getParent() + "/" + (stem.contains("*") ? stem : "");
  }

  private static BitSet recent(Client client) throws InterruptedException {
    BitSet chips = new BitSet();
    long last = client.status().lastPublished();
    if (last == 0) {
      return chips;
    }
    Subscription light =
        Subscription.range(Math.max(1, last - RECENT_IDS + 1), last).with("history", false);
    try (AlertStream stream = client.alerts(light.givingUpAfter(PATIENCE))) {
      for (Optional<StreamEvent> event = stream.next(); event.isPresent(); event = stream.next()) {
        if (event.get() instanceof StreamEvent.Alert alert) {
          chips.set(Ids.chipOf(Ids.keyOf(alert.alertId())));
        }
      }
    } catch (Unavailable e) {
      throw new Unavailable(
          "cannot learn the last exposures' chips, so give --chips: " + e.getMessage());
    }
    return chips;
  }
}
