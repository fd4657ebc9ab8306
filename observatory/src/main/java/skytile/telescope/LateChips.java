package skytile.telescope;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Tells people of the chips that exposures went without, and of those chips' files. */
final class LateChips {
  /** So long a chip stays in the metric, so that one failure is scraped and raises its alarm. */
  private static final Duration REMEMBERED = Duration.ofMinutes(10);

  private final LongSupplier nanoTime;
  private final IngestOutput output;
  private final Map<Integer, Long> leftOutNanos = new ConcurrentHashMap<>();
  private final Set<Path> reported = new HashSet<>();

  LateChips(LongSupplier nanoTime, IngestOutput output) {
    this.nanoTime = nanoTime;
    this.output = output;
  }

  void wentWithout(List<Integer> chips) {
    chips.forEach(chip -> leftOutNanos.put(chip, nanoTime.getAsLong()));
  }

  /** Takes over what an earlier run knew. */
  void recall(int chip, Instant leftOut) {
    Duration age = Duration.between(leftOut, Instant.now());
    if (age.abs().compareTo(REMEMBERED) < 0) {
      leftOutNanos.put(chip, nanoTime.getAsLong() - age.toNanos());
    }
  }

  /** Any thread may ask. */
  Set<Integer> recent() {
    return leftOutNanos.entrySet().stream()
        .filter(each -> nanoTime.getAsLong() - each.getValue() < REMEMBERED.toNanos())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Names, once, each table of a saved arrival that the seal by which it went does not list. */
  void reportUnlisted(Arrival arrival, List<Integer> givenUp) throws IOException {
    Set<Path> listed = arrival.ownSeal().map(seal -> seal.hashes().keySet()).orElse(Set.of());
    for (Path file : arrival.without(givenUp).except(FileNames::isCoverage).files()) {
      if (FileNames.isTable(file)
          && !listed.contains(FileNames.absolute(file))
          && reported.add(file)) {
        output.note(
            "%s: %s came after the seal, so the exposure was saved without it. It is kept and never sent"
                .formatted(arrival.name(), file));
      }
    }
  }

  /** Names, once, each file of the chips that a saved arrival went without. */
  void report(Arrival arrival, List<Integer> chips) throws IOException {
    for (Path file : chips.isEmpty() ? List.<Path>of() : arrival.tablesAndMissing()) {
      if (FileNames.isTable(file) && FileNames.isOfChips(file, chips) && reported.add(file)) {
        output.note(
            "%s: chip %s was too late, so %s is kept and never sent"
                .formatted(arrival.name(), FileNames.chip(file).orElseThrow(), file));
      }
    }
  }
}
