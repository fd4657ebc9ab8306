package skytile.telescope;

import static skytile.telescope.FileNames.isBefore;
import static skytile.telescope.FileNames.nameOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One look at a watched folder, which judges whether an arrival is next. It is if its number is,
 * and no unfinished file is named before it. Where no number proves that, it is next only while
 * nothing that may come before it is on its way.
 *
 * @param unsent in order
 * @param temporary the unfinished files, each as an arrival of its own
 * @param lastSent the name of the arrival that was saved last, or ""
 */
record Inbox(List<Arrival> unsent, List<Arrival> temporary, List<Path> skips, String lastSent) {
  /** Why an arrival with these exposures is not next by its id or, with none, by its name. */
  Optional<String> gap(Arrival arrival, Numbering plan) {
    if (plan.fresh().getFirst().keepsItsId()) {
      return plan.gap(skips);
    }
    return Counters.rise(lastSent, arrival.name())
        .filter(rise -> rise.expected(skips) < rise.to())
        .map(
            rise ->
                "it would overtake %s%s, which has not come since %s. If that never will, create %1$s%2$s.skip in the folder, or allow all gaps with --gaps"
                    .formatted(rise.prefix(), rise.expected(skips), lastSent));
  }

  /** Whether a gap before it would show. None does before a survey's first id, unless that is 1. */
  boolean isNumbered(Arrival arrival, Numbering plan) {
    Numbering.Step first = plan.fresh().getFirst();
    return first.keepsItsId()
        ? first.previous() != 0 || first.id() == 1
        : Counters.rise(lastSent, arrival.name()).isPresent();
  }

  /** The unfinished files that are named as part of this arrival, or as one before it. */
  List<Arrival> namedBefore(Arrival arrival) {
    return temporary.stream()
        .filter(each -> isComparable(each, arrival))
        .filter(
            each ->
                !FileNames.isNoLater(placeOf(each), lastSent)
                    && !isBefore(arrival.name(), placeOf(each)))
        .toList();
  }

  /**
   * Those, and the others that may turn out to come before it: a file whose name does not tell and
   * which was begun before it came, and any of rsync's, which sends e10 before e8. Its order is
   * right, though, between two names whose numbers are of the same width.
   */
  List<Arrival> maybeBefore(Arrival arrival) throws IOException {
    List<Arrival> all = new ArrayList<>(namedBefore(arrival));
    boolean isSameWidth =
        lastSent.replaceAll("[0-9]", "0").equals(arrival.name().replaceAll("[0-9]", "0"));
    FileTime came = (FileTime) Files.getAttribute(arrival.paths().getFirst(), "unix:ctime");
    for (Arrival each : temporary) {
      Path path = each.paths().getFirst();
      if ((Listing.isRsyncs(path) && !isSameWidth)
          || (!isComparable(each, arrival)
              && ((FileTime) Files.getAttribute(path, "creationTime")).compareTo(came) < 0)) {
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
    return FileNames.withoutChip(Listing.finalName(temporary.paths().getFirst()));
  }
}
