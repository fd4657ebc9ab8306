package skytile.telescope;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import skytile.client.Client;
import skytile.exposure.Column;
import skytile.exposure.Rider;
import skytile.table.UnitsHistory;
import skytile.telescope.Numbering.Step;

/**
 * A survey's own columns, as a cluster listed them, and those that count for each exposure. This
 * only foretells the ledger's choice. An upload names what it was read under, and is refused if the
 * ledger chooses otherwise.
 *
 * @param all those of the next new exposure
 * @param firstIds for each of the first of them, the saved exposure that it counts from
 * @param units those of the usual columns, of which a cluster of 4.1 has none
 */
public record SurveyColumns(List<Column> all, List<Long> firstIds, UnitsHistory units) {
  public static SurveyColumns of(Client client) throws InterruptedException {
    return in(client.json("/v1/columns", "columns"));
  }

  public static SurveyColumns in(JsonNode answer) {
    List<JsonNode> listed = answer.required("columns").valueStream().toList();
    return new SurveyColumns(
        listed.stream()
            .map(
                it ->
                    new Column(
                        it.required("name").asText(),
                        Column.Type.parse(it.required("type").asText()),
                        it.required("history").asBoolean()))
            .toList(),
        listed.stream()
            .map(it -> it.path("firstExposureId"))
            .filter(JsonNode::isNumber)
            .map(JsonNode::asLong)
            .toList(),
        new UnitsHistory(
            answer.at("/units/stated").asText(),
            answer.at("/units/earlier").valueStream().map(JsonNode::asText).toList()));
  }

  /** A request that runs while files are read, so that it delays no exposure. */
  record Asked(Future<SurveyColumns> answer) implements AutoCloseable {
    static Asked of(Client client, Consumer<SurveyColumns> onAnswer) {
      FutureTask<SurveyColumns> request =
          new FutureTask<>(
              () -> {
                SurveyColumns columns = SurveyColumns.of(client);
                onAnswer.accept(columns);
                return columns;
              });
      Thread.ofVirtual().name("columns").start(request);
      return new Asked(request);
    }

    SurveyColumns await() throws InterruptedException {
      try {
        return answer.get();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
      }
    }

    /** Without an answer, a file's fault is still told. */
    boolean isAnswered() throws InterruptedException {
      try {
        answer.get();
        return true;
      } catch (ExecutionException _) {
        return false;
      }
    }

    boolean statesUnits() throws InterruptedException {
      return isAnswered() && !await().units().stated().isEmpty();
    }

    @Override
    public void close() {
      answer.cancel(true);
    }
  }

  /** Whether files read as they do before the cluster is asked. */
  boolean changeNothing() {
    return all.isEmpty() && units.stated().isEmpty();
  }

  public List<Column> ofSaved(long exposureId) {
    return all.subList(0, (int) firstIds.stream().filter(first -> first <= exposureId).count());
  }

  /** Those that this exposure gets if it is the next to be saved. */
  public List<Column> ofNext(long exposureId, Optional<String> receipt) {
    return after(ofSaved(exposureId), receipt);
  }

  Map<SpooledExposure, List<Column>> ofEach(Numbering plan, Receipts receipts) {
    Map<SpooledExposure, List<Column>> columns = new HashMap<>();
    plan.repeats().forEach(step -> columns.put(step.group(), ofSaved(step.id())));
    List<Column> counted = ofSaved(Long.MAX_VALUE);
    for (Step step : plan.fresh()) {
      counted = after(counted, receipts.receiptOf(step.id(), step.group().stamp.mjd()));
      columns.put(step.group(), counted);
    }
    return columns;
  }

  /** A lost exposure gains just those that its receipt names, and a new one all that wait. */
  private List<Column> after(List<Column> before, Optional<String> receipt) {
    Stream<Column> gained =
        receipt.isEmpty()
            ? all.stream()
            : Stream.of(receipt.get().split("\\.", -1))
                .flatMap(part -> Rider.NewColumn.in(part).stream());
    return Stream.concat(before.stream(), gained).distinct().toList();
  }
}
