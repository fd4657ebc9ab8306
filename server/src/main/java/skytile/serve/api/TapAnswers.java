package skytile.serve.api;

import java.util.Optional;
import java.util.function.Consumer;
import skytile.adql.AdqlQuery;
import skytile.adql.TableRows;
import skytile.adql.TapSchema;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.publish.objects.ObjectView;
import skytile.publish.objects.Question;
import skytile.serve.api.ObjectAnswers.Answer;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.sky.Ranges;

/** Answers queries of ADQL, within the limits that all queries on objects share. */
final class TapAnswers {
  /** The table of objects as of an exposure, with the first so many declared columns. */
  record FixedTable(FixedExposure asOf, int declared) {}

  private final ObjectAnswers objects;
  private final HandlerLimiter parsings = new HandlerLimiter("readings of ADQL", 2);

  TapAnswers(ObjectAnswers objects) {
    this.objects = objects;
  }

  TapSchema tables() {

    return new TapSchema(objects.view().schema());
  }

  /**
   * Checks a query, and fixes the table that it is to be answered from. Clients show a job's error,
   * but not why its result was refused, so an answer that is too long is found here.
   */
  FixedTable check(TapRequest request) {
    return UnheardColumns.vouching(
        objects.ledger,
        () -> {
          ObjectView view = objects.view();
          AdqlQuery query = parse(request, view.schema());
          TapResult result = new TapResult(request, query, view.asOf());
          if (query.metadata().isEmpty() && !query.isAggregated() && result.mayCutUnasked()) {
            result.requireRoom(rowsOf(view).count(query.where()));
          }
          return new FixedTable(
              FixedExposure.of(view.asOf(), objects.ledger), view.schema().declared().size());
        });
  }

  Response answer(Call call, TapRequest request) {
    return UnheardColumns.vouching(
        objects.ledger,
        () -> {
          ObjectView view = objects.view();
          return run(call, request, view, parse(request, view.schema()));
        });
  }

  /** A column keeps its index, so a query of the earlier columns reads today's rows. */
  Response answer(Call call, TapRequest request, FixedTable table) {
    ObjectView view = objects.view(Optional.of(table.asOf.idIn(objects.ledger)));
    ObjectSchema then =
        ObjectSchema.of(view.schema().declared().stream().limit(table.declared).toList());
    return run(call, request, view, parse(request, then));
  }

  private Response run(Call call, TapRequest request, ObjectView view, AdqlQuery query) {
    TapResult result = new TapResult(request, query, view.asOf());
    if (result.limit() == 0) {
      return result.whole(_ -> true);
    }
    Optional<TableRows> metadata = query.metadata();
    if (metadata.isPresent()) {
      TableRows table = metadata.get();
      return parsings.pass(
          () -> query.isAggregated() ? result.ofAggregates(table) : result.ofMetadata(table));
    }
    if (query.isAggregated()) {
      return result.ofAggregates(rowsOf(view));
    }
    Question question = new Question(query.where(), query.orderBy(), Optional.empty());
    long ownBytes = (long) Long.BYTES * query.columns().size() * view.batchRows();
    Answer answer = objects.open(view, question, Ranges.wholeSky(), result.limit(), ownBytes);
    try {
      return result.ofObjects(call, answer);
    } catch (RuntimeException refusal) {
      answer.close();
      throw refusal;
    }
  }

  private TableRows rowsOf(ObjectView view) {
    return new TableRows() {
      @Override
      public long count(Optional<String> where) {
        try (Answer answer = open(where, Optional.empty(), 0)) {
          return answer.count();
        }
      }

      @Override
      public void forEach(
          Optional<String> where,
          Optional<String> orderBy,
          long limit,
          Consumer<ObjectRows> taker) {
        try (Answer answer = open(where, orderBy, limit)) {
          var _ = answer.forEach(true, taker);
        }
      }

      private Answer open(Optional<String> where, Optional<String> orderBy, long limit) {
        Question question = new Question(where, orderBy, Optional.empty());
        return objects.open(view, question, Ranges.wholeSky(), limit, 0);
      }
    };
  }

  private AdqlQuery parse(TapRequest request, ObjectSchema schema) {
    return parsings.pass(() -> new AdqlQuery(request.adql(), new TapSchema(schema)));
  }
}
