package skytile.verify;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import skytile.client.Client.SavedExposure;
import skytile.client.StreamEvent;

/**
 * What a {@link Recorder}'s record shows of each promise. The record must hold every exposure that
 * the cluster has saved. It is read an exposure at a time, so its streams may be of any length.
 *
 * @param waitSeconds for each exposure, from acknowledgment until the slowest of the subscribers
 *     that were there by then had 99% of its alerts
 */
public record Audit(
    Findings findings, int exposures, int objects, int subscribers, Map<Long, Double> waitSeconds) {

  private record RecordedStream(
      Note.Subscribed who, ExpectedRange owed, Verifier.Subscriber checker, Playback playback) {
    /** The same for all parts of one stream, and different for each whole stream. */
    Object group() {
      Map<String, String> rest = new TreeMap<>(who.parameters());
      rest.computeIfPresent("part", (_, part) -> "of " + parts());
      return parts() == 1 ? who.name() : rest;
    }

    int parts() {
      return Integer.parseInt(who.parameters().getOrDefault("part", "0/1").split("/", -1)[1]);
    }
  }

  public static Audit of(Path record, double radiusArcsec) throws IOException {
    RecordFolder folder = new RecordFolder(record);
    List<Note> notes = folder.notes();
    List<SavedExposure> saved =
        only(Note.Register.class, notes).stream()
            .max(Comparator.comparingLong(Note.Register::millis))
            .orElseThrow(
                () ->
                    new IOException(
                        "the record does not say what the cluster saved; name the cluster"))
            .exposures();
    Orders orders =
        only(Note.Listed.class, notes).stream()
            .max(Comparator.comparingLong(Note.Listed::millis))
            .map(Note.Listed::orders)
            .orElse(Orders.NONE);
    Verifier verifier = new Verifier(radiusArcsec, orders.withdrawals());
    only(Note.Ordered.class, notes).forEach(it -> orders.check(it, saved, verifier.findings()));
    AdmissionAudit admissions =
        new AdmissionAudit(
            folder, only(Note.Request.class, notes), saved, orders, verifier.findings());
    Waits waits = new Waits(only(Note.Outage.class, notes));
    List<RecordedStream> streams = streams(folder, notes, saved, verifier);
    try {
      long previous = 0;
      int recipe = 1;
      for (SavedExposure exposure : saved) {
        long id = exposure.exposureId();
        // A record that 4.1 made lists no recipes. Its schemas tell them, which recipe 4's does
        // not.
        recipe = exposure.recipe() > 0 ? exposure.recipe() : Math.max(recipe, nextRecipe(streams));
        Optional<SentExposure> content = admissions.content(exposure, previous);
        if (content.isPresent()) {
          verifier.saved(content.get(), recipe);
        }
        OptionalLong acknowledged = admissions.acknowledgedMillis(id);
        for (RecordedStream stream : streams) {
          var arrivals = stream.playback.through(id);
          if (acknowledged.isPresent() && acknowledged.getAsLong() >= stream.who.millis()) {
            waits.add(stream.who.name(), id, acknowledged.getAsLong(), arrivals);
          }
        }
        verifier.forget(id);
        previous = id;
      }
      for (RecordedStream stream : streams) {
        stream.playback.through(Long.MAX_VALUE);
      }
    } finally {
      for (RecordedStream stream : streams) {
        stream.playback.close();
      }
    }
    expectAll(streams, saved, verifier);
    only(Note.LookedUp.class, notes).forEach(verifier::check);
    waits.check(verifier.findings());
    return new Audit(
        verifier.findings(),
        saved.size(),
        verifier.objects(),
        streams.size(),
        waits.secondsByExposure());
  }

  public double worstWaitSeconds() {
    return waitSeconds.values().stream().reduce(0.0, Math::max);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%,d exposures, %,d objects, %,d subscribers; the worst wait was %.2f s%n%s",
        exposures,
        objects,
        subscribers,
        worstWaitSeconds(),
        findings);
  }

  /**
   * The recipe of the earliest alert that is yet to be played. A survey's recipe only rises, so
   * this is the next exposure's, unless it rose among exposures of which no stream has an alert.
   */
  private static int nextRecipe(List<RecordedStream> streams) throws IOException {
    IntStream.Builder recipes = IntStream.builder();
    for (RecordedStream stream : streams) {
      stream.playback.nextRecipe().ifPresent(recipes);
    }
    return recipes.build().min().orElse(1);
  }

  private static List<RecordedStream> streams(
      RecordFolder folder, List<Note> notes, List<SavedExposure> saved, Verifier verifier) {
    Map<String, List<Note.Heard>> marks =
        only(Note.Heard.class, notes).stream().collect(groupingBy(Note.Heard::name));
    List<Note.Left> left = only(Note.Left.class, notes);
    List<RecordedStream> streams = new ArrayList<>();
    for (Note.Subscribed who : only(Note.Subscribed.class, notes)) {
      List<Note.Heard> own = marks.getOrDefault(who.name(), List.of());
      ExpectedRange owed =
          ExpectedRange.of(who, own, left.contains(new Note.Left(who.name())), saved);
      Verifier.Subscriber checker =
          verifier.subscriber(who.name(), "false".equals(who.parameters().get("history")));
      checker.got(new StreamEvent.Progress(owed.notBefore() - 1));
      streams.add(
          new RecordedStream(
              who, owed, checker, new Playback(folder.stream(who.name()), own, checker)));
    }
    return streams;
  }

  /**
   * Filters are not evaluated here, so of a filtered stream only the alerts that came are checked.
   */
  private static void expectAll(
      List<RecordedStream> streams, List<SavedExposure> saved, Verifier verifier) {
    for (List<RecordedStream> parts :
        streams.stream()
            .filter(each -> !each.who.narrowed() && !each.who.parameters().containsKey("where"))
            .collect(groupingBy(RecordedStream::group))
            .values()) {
      long distinct =
          parts.stream()
              .map(each -> Optional.ofNullable(each.who.parameters().get("part")))
              .distinct()
              .count();
      if (distinct == parts.size() && distinct == parts.getFirst().parts()) {
        ExpectedRange owed =
            parts.stream().map(RecordedStream::owed).reduce(ExpectedRange::common).orElseThrow();
        List<Verifier.Subscriber> checkers = parts.stream().map(RecordedStream::checker).toList();
        owed.exposures(parts.getFirst().who(), saved)
            .forEach(id -> verifier.expectAll(checkers, id, id));
      }
    }
  }

  private static <T extends Note> List<T> only(Class<T> type, List<Note> notes) {
    return notes.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
