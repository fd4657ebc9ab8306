package skytile.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** What the roles of {@link FarNight} write down, and the verdict on it. Times are Unix times. */
record NightRecords(Path folder) {
  private static final ObjectMapper JSON = new ObjectMapper();

  record Saved(int detections, long dueMillis, long millis) {}

  /** What a subscriber got: how many alerts it held at each time. */
  record Held(int subscriber, StreamTally.Sum sum, long[] alerts, long[] millis) {
    double millisAt(long count) {
      if (count > sum.alerts()) {
        return Double.POSITIVE_INFINITY;
      }
      int at = Arrays.binarySearch(alerts, count);
      return millis[at >= 0 ? at : -at - 1];
    }
  }

  /** What a subscriber should get: how many alerts before each exposure, and after the last. */
  record Due(StreamTally.Sum sum, long[] alerts) {
    long in(int slot) {
      return alerts[slot + 1] - alerts[slot];
    }
  }

  /** Prints the waits of the named holders, and says whether all got what they were due. */
  boolean judge(List<String> names, NightTimetable timetable, PrintWriter out) throws IOException {
    Saved[] saved = read("saved", Saved[].class);
    Due[] due = read("due", Due[].class);
    for (int slot = 0; slot < saved.length; slot++) {
      if (due[0].in(slot) != saved[slot].detections) {
        out.println("WRONG: " + due[0].in(slot) + " alerts of " + saved[slot]);
        return false;
      }
    }
    double[] waits = new double[saved.length];
    int subscribers = 0;
    int unfinished = 0;
    for (String name : names) {
      for (Held held : read("held-" + name, Held[].class)) {
        Due mine = due[held.subscriber];
        if (held.sum.alerts() < mine.sum.alerts()) {
          unfinished++;
        } else if (!held.sum.equals(mine.sum)) {
          out.println(
              "WRONG: subscriber "
                  + held.subscriber
                  + " got "
                  + held.sum
                  + ", and not "
                  + mine.sum);
          return false;
        }
        subscribers++;
        for (int slot = 0; slot < saved.length; slot++) {
          if (mine.in(slot) > 0) {
            long enough = mine.alerts[slot] + Percentiles.ninetyNinePercent(mine.in(slot));
            waits[slot] = Math.max(waits[slot], (held.millisAt(enough) - saved[slot].millis) / 1e3);
          }
        }
      }
    }
    report(saved, waits, timetable, out);
    if (unfinished > 0) {
      out.println("WRONG: " + unfinished + " of the subscribers lack alerts");
      return false;
    }
    out.println(
        "all right: " + subscribers + " subscribers, and " + due[0].sum + " in the whole stream");
    return true;
  }

  private void report(Saved[] saved, double[] waits, NightTimetable timetable, PrintWriter out)
      throws IOException {
    double[] uploads =
        Arrays.stream(saved).mapToDouble(it -> (it.millis - it.dueMillis) / 1e3).toArray();
    Files.write(
        folder.resolve("waits.txt"),
        IntStream.range(0, waits.length)
            .mapToObj(
                it ->
                    String.format(
                        Locale.ROOT,
                        "slot %d saved %tT upload %.3f wait %.3f",
                        it,
                        saved[it].millis,
                        uploads[it],
                        waits[it]))
            .toList());
    double drainedMillis =
        IntStream.range(0, waits.length)
            .filter(timetable::isHeldBack)
            .mapToDouble(slot -> saved[slot].millis + 1e3 * waits[slot])
            .max()
            .orElse(0);
    IntPredicate isBehind =
        slot -> slot >= timetable.firstAfterOutage() && saved[slot].dueMillis < drainedMillis;
    IntPredicate isLive = isBehind.or(timetable::isHeldBack).negate();
    report("every exposure", waits, _ -> true, out);
    report("the backlog", waits, timetable::isHeldBack, out);
    report("due before it had drained", waits, isBehind, out);
    report("the rest of the night", waits, isLive, out);
    report("  ordinary", waits, isLive.and(slot -> !timetable.isCrowded(slot)), out);
    report("  crowded", waits, isLive.and(timetable::isCrowded), out);
    report("  from due until acknowledged", uploads, isLive, out);
    if (timetable.heldBack() > 0) {
      out.printf(
          Locale.ROOT,
          "the backlog had drained %.1f s after the outage%n",
          (drainedMillis - saved[timetable.firstAfterOutage()].dueMillis) / 1e3);
    }
  }

  private static void report(String what, double[] seconds, IntPredicate slots, PrintWriter out) {
    double[] chosen =
        IntStream.range(0, seconds.length).filter(slots).mapToDouble(it -> seconds[it]).toArray();
    if (chosen.length > 0) {
      out.printf(
          "%s (%s): %s%n", what, chosen.length, Percentiles.of(Arrays.stream(chosen)).in(" s"));
    }
  }

  void write(String name, Object value) throws IOException {
    Path file = Files.createDirectories(folder).resolve(name + ".json.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      JSON.writeValue(out, value);
    }
  }

  <T> T read(String name, Class<T> type) throws IOException {
    Path file = folder.resolve(name + ".json.gz");
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      return JSON.readValue(in, type);
    }
  }
}
