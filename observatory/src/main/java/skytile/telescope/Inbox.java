package skytile.telescope;

import static skytile.telescope.FileNames.isBefore;
import static skytile.telescope.FileNames.nameOf;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import skytile.table.ExposureStamp;

/**
 * One look at a watched folder, which judges whether an arrival is next. It is if its number is,
 * and no unfinished file is named before it. Where no number proves that, it is next only while
 * nothing that may come before it is on its way.
 *
 * @param unsent in order
 * @param temporary the unfinished files, each as an arrival of its own
 * @param last the arrival that was saved last
 * @param lastNames as {@link SentLog#lastNames} gives them
 */
record Inbox(
    List<Arrival> unsent,
    List<Arrival> temporary,
    List<Path> skips,
    SentLog.Proof last,
    List<String> lastNames) {
  /** Long ids that are this far apart are of two nights, as Rubin's begin with the date. */
  private static final long NEW_NIGHT = 50_000;

  private static final int MOST_NAMESAKES = 3;
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /** Its name, or "". */
  String lastSent() {
    return last.name();
  }

  Optional<Arrival> after(Arrival arrival) {
    return unsent.stream()
        .dropWhile(each -> !each.name().equals(arrival.name()))
        .skip(1)
        .findFirst();
  }

  /** The first few others with just the numbers of this name, as beta_7 has those of alpha_7. */
  List<Arrival> namesakesOf(String name) {
    List<String> numbers = numbersIn(name);
    return unsent.stream()
        .filter(each -> !numbers.isEmpty() && each.name().contains(numbers.getLast()))
        .filter(each -> !each.name().equals(name) && numbersIn(each.name()).equals(numbers))
        .limit(MOST_NAMESAKES)
        .toList();
  }

  private static List<String> numbersIn(String name) {
    return NUMBER.matcher(name).results().map(MatchResult::group).toList();
  }

  /** Why an arrival with these exposures is not next by its id or, with none, by its name. */
  Optional<String> gap(Arrival arrival, Numbering plan) {
    Numbering.Step first = plan.fresh().getFirst();
    if (first.keepsItsId()) {
      return plan.gap(skips);
    } else if (followsByLongId(plan)) {
      long missing = Counters.firstAfter(last.ownId(), Counters.skippedIds(skips));
      return Optional.of(Numbering.overtaking(first, missing))
          .filter(_ -> missing < first.group().stamp.id());
    }
    return leapTo(arrival)
        .map(
            rise ->
                "it would overtake %s%s, which has not come since %s. If that never will, create %1$s%2$s.skip in the folder, or allow all gaps with --gaps"
                    .formatted(rise.prefix(), rise.expected(skips), lastSent()));
  }

  /** Those that are next by their names, and have the number that is missing before this one. */
  List<Arrival> awaitedBy(Arrival arrival) {
    return leapTo(arrival)
        .map(rise -> rise.expected(skips))
        .map(missing -> unsent.stream().filter(it -> isNextWith(missing, it.name())).toList())
        .orElse(List.of());
  }

  private Optional<Counters.Rise> leapTo(Arrival arrival) {
    return Counters.rise(lastNames, arrival.name())
        .filter(rise -> rise.expected(skips) < rise.to());
  }

  private boolean isNextWith(long number, String name) {
    return Counters.valuesIn(name).contains(number)
        && Counters.rise(lastNames, name)
            .filter(rise -> rise.to() == number && rise.expected(skips) == number)
            .isPresent();
  }

  /** Whether a gap before it would show. None does before a survey's first id, unless that is 1. */
  boolean isNumbered(Arrival arrival, Numbering plan) {
    Numbering.Step first = plan.fresh().getFirst();
    return first.keepsItsId()
        ? first.previous() != 0 || first.id() == 1
        : followsByLongId(plan) || Counters.rise(lastNames, arrival.name()).isPresent();
  }

  /** Why no gap could ever show before an arrival that is named like this one. */
  Optional<String> lackOfNumber(Arrival arrival, Numbering plan) {
    boolean hasAnId = plan.fresh().getFirst().group().stamp.id() != ExposureStamp.NO_ID;
    return Optional.of(
            "it has no exposureId, and its name no counter, so it may overtake an earlier exposure,"
                + " which could then never be saved. Give it either; or, if exposures always come"
                + " in order, run with --gaps")
        .filter(_ -> !hasAnId && !Counters.mayCount(lastNames, arrival.name()));
  }

  private boolean followsByLongId(Numbering plan) {
    Numbering.Step first = plan.fresh().getFirst();
    long step = first.group().stamp.id() - last.ownId();
    return plan.repeats().isEmpty() && first.isRenumbered() && step > 0 && step < NEW_NIGHT;
  }

  /** An interrupted rsync leaves no sign of the files that it had yet to send. */
  Optional<String> mayHaveOvertaken(Arrival arrival, boolean hasGaps) throws IOException {
    Optional<String> shorter = Counters.shorter(lastSent(), arrival.name(), skips, hasGaps);
    if (shorter.isPresent() && !isSameWidth(arrival) && !isMarkedHere(arrival)) {
      for (Path file : arrival.tablesAndMissing()) {
        if (FileTimes.of(file).isCopy()) {
          return Optional.of(
              "it is a copy, and rsync sends it before %s. If nothing before it will come, create %1$s.skip in the folder"
                  .formatted(shorter.get()));
        }
      }
    }
    return Optional.empty();
  }

  /** A seal without its original's time did not come with the others, in rsync's order. */
  private static boolean isMarkedHere(Arrival arrival) throws IOException {
    for (Path marker : arrival.seals()) {
      if (FileTimes.of(marker).mayBeCopy()) {
        return false;
      }
    }
    return !arrival.seals().isEmpty();
  }

  /** Whether a name has had its turn, unless the names start again with this arrival. */
  boolean isPast(String name, Arrival arrival) {
    return FileNames.isNoLater(name, lastSent()) && isBefore(lastSent(), arrival.name());
  }

  private boolean isSameWidth(Arrival arrival) {
    return lastSent().replaceAll("[0-9]", "0").equals(arrival.name().replaceAll("[0-9]", "0"));
  }

  /** The unfinished files that are named as part of this arrival, or as one before it. */
  List<Arrival> namedBefore(Arrival arrival) throws IOException {
    List<Arrival> all = new ArrayList<>();
    for (Arrival each : temporary) {
      String place = placeOf(each);
      if (isComparable(each, arrival)
          && !isBefore(arrival.name(), place)
          && !(isPast(place, arrival) && isOfThePast(each))) {
        all.add(each);
      }
    }
    return all;
  }

  /** An attempt that was left before the last arrival came, or a late coverage. */
  private boolean isOfThePast(Arrival temporary) throws IOException {
    return FileNames.isCoverage(placeOf(temporary)) || !temporary.came().isAfter(last.came());
  }

  /**
   * Those, and the others that may turn out to come before it: a file whose name does not tell and
   * which was begun before it came, and any of rsync's, which sends e10 before e8. Its order is
   * right, though, between two names whose numbers are of the same width.
   */
  List<Arrival> maybeBefore(Arrival arrival) throws IOException {
    List<Arrival> all = new ArrayList<>(namedBefore(arrival));
    Instant came = FileTimes.of(arrival.paths().getFirst()).changed();
    for (Arrival each : temporary) {
      Path path = each.paths().getFirst();
      if ((Listing.isRsyncs(path) && !isSameWidth(arrival))
          || (!isComparable(each, arrival) && FileTimes.of(path).born().isBefore(came))) {
        all.add(each);
      }
    }
    return all;
  }

  private static boolean isComparable(Arrival temporary, Arrival arrival) {
    String digitsOn = "(?s)[0-9].*";
    return !nameOf(temporary.paths().getFirst()).startsWith(".")
        || placeOf(temporary)
            .replaceFirst(digitsOn, "0")
            .equals(arrival.name().replaceFirst(digitsOn, "0"));
  }

  private static String placeOf(Arrival temporary) {
    return FileNames.withoutChip(
        nameOf(FileNames.sealed(Listing.finalPath(temporary.paths().getFirst()))));
  }
}
