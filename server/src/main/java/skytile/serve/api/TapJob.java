package skytile.serve.api;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import skytile.serve.api.TapAnswers.FixedTable;
import skytile.serve.http.Query;
import skytile.world.BadInput;

/**
 * A job of the IVOA's UWS. It moves from PENDING to one of the other phases, and no further.
 * Running it only checks its query and fixes its table. It is answered when the result is fetched.
 *
 * @param owner the secret in its maker's cookie
 */
record TapJob(
    String id,
    String owner,
    Instant created,
    Map<String, List<String>> parameters,
    Outcome outcome) {
  enum Phase {
    PENDING,
    COMPLETED,
    ERROR,
    ABORTED
  }

  /** The mistake is empty but in the phase ERROR, and the table but in the phase COMPLETED. */
  record Outcome(
      Phase phase, Optional<Instant> ended, String mistake, Optional<FixedTable> table) {}

  static final Duration LIFE = Duration.ofHours(1);

  private static final String[] NIL = {"xsi:nil", "true"};

  TapJob(String id, String owner) {
    this(
        id,
        owner,
        now(),
        Map.of(),
        new Outcome(Phase.PENDING, Optional.empty(), "", Optional.empty()));
  }

  Phase phase() {
    return outcome.phase();
  }

  Instant destruction() {
    return created.plus(LIFE);
  }

  TapRequest request() {
    return TapRequest.of(parameters);
  }

  /** astroquery keeps no cookie, so its jobs are listed to all who share its address. */
  boolean isListedByAddress() {
    return parameters.containsKey(TapRequest.CLIENT);
  }

  long memoryBytes() {
    return 2048 + 2L * (parameters.toString().length() + outcome.mistake().length());
  }

  TapJob with(Map<String, List<String>> more) {
    BadInput.require(
        more.isEmpty() || phase() == Phase.PENDING, "only a PENDING job's parameters may change");
    Map<String, List<String>> all = new TreeMap<>(parameters);
    all.putAll(more);
    return new TapJob(id, owner, created, all, outcome);
  }

  /** Obeys the parameter PHASE, if it is given. */
  TapJob after(Query orders, Function<TapRequest, FixedTable> check) {
    Optional<String> order = orders.oneOf("PHASE", "RUN", "ABORT");
    if (order.isEmpty() || phase() != Phase.PENDING) {
      return this;
    } else if (order.get().equals("ABORT")) {
      return ended(Phase.ABORTED, "", Optional.empty());
    }
    try {
      return ended(Phase.COMPLETED, "", Optional.of(check.apply(request())));
    } catch (BadInput mistake) {
      return ended(Phase.ERROR, String.valueOf(mistake.getMessage()), Optional.empty());
    }
  }

  byte[] document(String url) {
    return XmlWriter.bytes(
        xml -> {
          root(xml, "job", "1.1");
          xml.element("uws:jobId", id);
          xml.element(
              "uws:runId",
              VoTable.printable(parameters.getOrDefault("RUNID", List.of("")).getFirst()));
          xml.element("uws:ownerId", "", NIL);
          xml.element("uws:phase", phase().name());
          xml.element("uws:creationTime", created.toString());
          for (String time : List.of("uws:startTime", "uws:endTime")) {
            String when = outcome.ended().map(Instant::toString).orElse("");
            xml.element(time, when, when.isEmpty() ? NIL : new String[0]);
          }
          xml.element("uws:executionDuration", "0");
          xml.element("uws:destruction", destruction().toString());
          xml.start("uws:parameters");
          parameterList().accept(xml);
          xml.end();
          xml.start("uws:results");
          resultList(url).accept(xml);
          xml.end();
          if (phase() == Phase.ERROR) {
            xml.start("uws:errorSummary", "type", "fatal", "hasDetail", "true");
            xml.element("uws:message", VoTable.printable(outcome.mistake()));
          }
        });
  }

  /** Its entry in a list of jobs. */
  void reference(XmlWriter xml, String url) {
    xml.start("uws:jobref", "id", id, "xlink:href", url);
    xml.element("uws:phase", phase().name());
    xml.element("uws:creationTime", created.toString());
    xml.end();
  }

  /** The query is left out if others than the job's maker can learn its id. */
  Consumer<XmlWriter> parameterList() {
    return xml -> {
      for (var parameter : parameters.entrySet()) {
        String value = VoTable.printable(parameter.getValue().getFirst());
        if (!(isListedByAddress() && parameter.getKey().equals("QUERY"))) {
          xml.element("uws:parameter", value, "id", parameter.getKey());
        }
      }
    };
  }

  Consumer<XmlWriter> resultList(String url) {
    return xml -> {
      if (phase() == Phase.COMPLETED) {
        xml.element("uws:result", "", "id", "result", "xlink:href", url + "/results/result");
      }
    };
  }

  /** A document of one list. */
  static byte[] list(String name, Consumer<XmlWriter> items) {
    return XmlWriter.bytes(
        xml -> {
          root(xml, name, name.equals("jobs") ? "1.1" : "");
          items.accept(xml);
        });
  }

  private TapJob ended(Phase phase, String mistake, Optional<FixedTable> table) {
    return new TapJob(
        id, owner, created, parameters, new Outcome(phase, Optional.of(now()), mistake, table));
  }

  /** astroquery knows the elements only under the prefix uws. */
  private static void root(XmlWriter xml, String name, String version) {
    xml.start(
        "uws:" + name,
        "xmlns:uws",
        "http://www.ivoa.net/xml/UWS/v1.0",
        "xmlns:xlink",
        "http://www.w3.org/1999/xlink",
        "xmlns:xsi",
        "http://www.w3.org/2001/XMLSchema-instance",
        "version",
        version);
  }

  private static Instant now() {
    return Instant.now().truncatedTo(ChronoUnit.MILLIS);
  }
}
