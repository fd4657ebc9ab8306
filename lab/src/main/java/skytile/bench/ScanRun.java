package skytile.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.apache.avro.generic.GenericRecord;
import org.apache.commons.io.function.Uncheck;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.exposure.Exposure;
import skytile.verify.ReceivedAlert;
import skytile.world.BadInput;

/**
 * The case scan: times replays of all stored nights through narrow filters. It first reads every
 * whole alert, and works out by itself which of them each filter must pass.
 */
record ScanRun(
    BenchOptions options, Client client, Optional<Processes> processes, PrintWriter out) {
  /** Four days apart, they all lie within the nights that the head log keeps. */
  static final int VISITS = 8;

  /** The last run of a filter passes one alert in so many. Each passes more, so no cache serves. */
  private static final int RAREST = 10_000;

  /**
   * A value of an alert, for a filter and for the check.
   *
   * @param value NaN for null
   */
  private record Measure(String text, ToDoubleFunction<GenericRecord> value) {}

  private static final List<Measure> MEASURES =
      List.of(
          new Measure("flux", it -> own(it, "flux")),
          new Measure("rise30", it -> number(it, "rise30")),
          new Measure(
              "score * (peakFlux - baselineFlux) / fluxErr",
              it ->
                  number(it, "score")
                      * (number(it, "peakFlux") - number(it, "baselineFlux"))
                      / own(it, "fluxErr")),
          new Measure("flux - lastLimitFlux", it -> own(it, "flux") - number(it, "lastLimitFlux")),
          new Measure("flux - prevFlux", it -> own(it, "flux") - previousFlux(it)));

  private record Ranked(double value, StreamEvent.Alert alert) {}

  Bench.Result run(long from, long until, int runs) throws IOException, InterruptedException {
    long rows = client.exposures(from, until).stream().mapToLong(it -> it.alerts()).sum();
    int most = Math.toIntExact(rows / RAREST + runs + 1);
    out.printf(Locale.ROOT, "scan: reading all %,d alerts%n", rows);
    List<List<Ranked>> highest = highest(from, until, most);
    if (processes.isPresent()) {
      processes.get().awaitIdle(options.pace.deadlineNanos());
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "load: %,d alerts of %d exposures%s",
            rows,
            until - from + 1,
            options.conditions()));
    boolean isRight = true;
    for (int index = 0; index < MEASURES.size(); index++) {
      List<Timed> timed = new ArrayList<>();
      List<Ranked> ranked = highest.get(index);
      try {
        for (int run = 0; run < runs; run++) {
          timed.add(time(from, until, MEASURES.get(index), ranked, ranked.size() - runs + run));
        }
        isRight &= timed.stream().allMatch(Timed::isRight);
        lines.add(line(MEASURES.get(index), rows, timed.subList(options.warmUps, runs)));
      } catch (BadInput refusal) {
        // An earlier release lacks some of the fields.
        lines.add(MEASURES.get(index).text + ": refused");
      }
    }
    return new Bench.Result(lines, isRight);
  }

  private record Timed(
      int passed, double seconds, double coreSeconds, long diskBytes, boolean isRight) {}

  /** Times the filter that passes all above a rank. */
  private Timed time(long from, long until, Measure measure, List<Ranked> ranked, int rank)
      throws IOException, InterruptedException {
    double threshold = ranked.get(rank).value;
    String where = measure.text + " > " + new BigDecimal(threshold).toPlainString();
    if (options.cold) {
      processes.orElseThrow().dropFilesFromCache();
    }
    Optional<Processes.Usage> before = processes.map(all -> Uncheck.get(all::usage));
    long startNanos = System.nanoTime();
    List<StreamEvent.Alert> got = new ArrayList<>();
    read(Subscription.range(from, until).with("where", where), got::addAll);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Optional<Processes.Usage> used =
        processes.map(all -> Uncheck.get(all::usage).since(before.orElseThrow()));
    List<StreamEvent.Alert> expected =
        ranked.stream().filter(it -> it.value > threshold).map(Ranked::alert).toList();
    return new Timed(
        got.size(),
        seconds,
        used.map(Processes.Usage::coreSeconds).orElse(Double.NaN),
        used.map(Processes.Usage::diskBytesRead).orElse(0L),
        got.size() == expected.size() && bytesOf(got).equals(bytesOf(expected)));
  }

  private static Set<ByteBuffer> bytesOf(List<StreamEvent.Alert> alerts) {
    return alerts.stream().map(it -> ByteBuffer.wrap(it.bytes())).collect(Collectors.toSet());
  }

  private static String line(Measure measure, long rows, List<Timed> timed) {
    Percentiles seconds = Percentiles.of(timed.stream().mapToDouble(Timed::seconds));
    return String.format(
        Locale.ROOT,
        "%s: %,d pass; %.1f million rows a second, and %.1f at worst; %.0f core-ns and %.1f bytes"
            + " from the disk a row",
        measure.text,
        timed.getLast().passed,
        rows / 1e6 / seconds.median(),
        rows / 1e6 / seconds.worst(),
        Percentiles.of(timed.stream().mapToDouble(it -> it.coreSeconds * 1e9 / rows)).median(),
        Percentiles.of(timed.stream().mapToDouble(it -> (double) it.diskBytes / rows)).median());
  }

  /** For each measure, so many alerts with the highest values, the highest first. */
  private List<List<Ranked>> highest(long from, long until, int most) throws InterruptedException {
    Comparator<Ranked> byValue = Comparator.comparingDouble(Ranked::value);
    List<PriorityQueue<Ranked>> kept =
        MEASURES.stream().map(_ -> new PriorityQueue<>(byValue)).toList();
    read(
        Subscription.range(from, until),
        alerts -> {
          List<double[]> values = values(alerts);
          for (int row = 0; row < alerts.size(); row++) {
            for (int index = 0; index < kept.size(); index++) {
              double value = values.get(row)[index];
              PriorityQueue<Ranked> its = kept.get(index);
              if (Double.isFinite(value) && (its.size() < most || value > its.element().value)) {
                its.add(new Ranked(value, alerts.get(row)));
              }
              if (its.size() > most) {
                its.remove();
              }
            }
          }
        });
    return kept.stream().map(its -> its.stream().sorted(byValue.reversed()).toList()).toList();
  }

  private static List<double[]> values(List<StreamEvent.Alert> alerts) {
    return ReceivedAlert.readEach(
        alerts,
        (alert, _) -> MEASURES.stream().mapToDouble(it -> it.value.applyAsDouble(alert)).toArray());
  }

  private void read(Subscription subscription, Consumer<List<StreamEvent.Alert>> reader)
      throws InterruptedException {
    try (AlertStream stream = client.alerts(subscription.givingUpAfter(Duration.ofMinutes(1)))) {
      for (var some = stream.nextAlerts(); !some.isEmpty(); some = stream.nextAlerts()) {
        reader.accept(some);
      }
    }
  }

  /** This survey's visits come in order of time, and none is withdrawn. */
  private static double previousFlux(GenericRecord alert) {
    String band = ((GenericRecord) alert.get("detection")).get("band").toString();
    Map<Double, GenericRecord> primaries = new TreeMap<>();
    for (Object each : (List<?>) alert.get("history")) {
      GenericRecord entry = (GenericRecord) each;
      primaries.merge(
          number(entry, "mjd"),
          entry,
          (first, twin) -> strength(twin) > strength(first) ? twin : first);
    }
    return primaries.values().stream()
        .filter(it -> it.get("band").toString().equals(band))
        .mapToDouble(it -> number(it, "flux"))
        .reduce(Double.NaN, (_, later) -> later);
  }

  private static double strength(GenericRecord detection) {
    return Exposure.strength((Float) detection.get("flux"), (Float) detection.get("fluxErr"));
  }

  private static double own(GenericRecord alert, String name) {
    return number((GenericRecord) alert.get("detection"), name);
  }

  private static double number(GenericRecord record, String name) {
    return record.get(name) instanceof Number value ? value.doubleValue() : Double.NaN;
  }
}
