package skytile.serve.api;

import java.util.Optional;
import skytile.adql.AdqlQuery;
import skytile.adql.TapSchema;
import skytile.alert.ObjectRows;
import skytile.publish.objects.ObjectView;
import skytile.publish.objects.Question;
import skytile.serve.api.ObjectAnswers.Answer;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.sky.Ranges;

/** Answers queries of ADQL, within the limits that all queries on objects share. */
final class TapAnswers {
  private final ObjectAnswers objects;
  private final HandlerLimiter parsings = new HandlerLimiter("readings of ADQL", 2);

  TapAnswers(ObjectAnswers objects) {
    this.objects = objects;
  }

  TapSchema tables() {
    objects.requireRows();
    return new TapSchema(objects.view().schema());
  }

  void check(TapRequest request) {
    var _ = UnheardColumns.vouching(objects.ledger, () -> parse(request, objects.view()));
  }

  Response answer(Call call, TapRequest request) {
    return UnheardColumns.vouching(objects.ledger, () -> run(call, request));
  }

  private Response run(Call call, TapRequest request) {
    ObjectView view = objects.view();
    TapResult result = new TapResult(request, parse(request, view), view.asOf());
    AdqlQuery query = result.query();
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

  private AdqlQuery parse(TapRequest request, ObjectView view) {
    return parsings.pass(() -> new AdqlQuery(request.adql(), new TapSchema(view.schema())));
  }
}
