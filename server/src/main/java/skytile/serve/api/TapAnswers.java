package skytile.serve.api;

import java.util.Optional;
import skytile.adql.AdqlQuery;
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

  /** Checks a query, and fixes the table that it is to be answered from. */
  FixedTable check(TapRequest request) {
    return UnheardColumns.vouching(
        objects.ledger,
        () -> {
          ObjectView view = objects.view();
          var _ = parse(request, view.schema());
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
    Optional<ObjectRows> metadata = query.metadata();
    if (metadata.isPresent()) {
      return parsings.pass(() -> result.ofMetadata(metadata.get()));
    }
    Question question = new Question(query.where(), query.orderBy(), Optional.empty());
    if (query.isCount()) {
      try (Answer answer = objects.open(view, question, Ranges.wholeSky(), 0, 0)) {
        return result.ofCount(answer.count());
      }
    }
    long ownBytes = (long) Long.BYTES * query.columns().size() * view.batchRows();
    Answer answer = objects.open(view, question, Ranges.wholeSky(), result.limit(), ownBytes);
    try {
      return result.ofObjects(call, answer);
    } catch (RuntimeException refusal) {
      answer.close();
      throw refusal;
    }
  }

  private AdqlQuery parse(TapRequest request, ObjectSchema schema) {
    return parsings.pass(() -> new AdqlQuery(request.adql(), new TapSchema(schema)));
  }
}
