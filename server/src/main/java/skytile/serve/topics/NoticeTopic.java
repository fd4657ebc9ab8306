package skytile.serve.topics;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import skytile.limit.Holder;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.FutureWaits;
import skytile.publish.topic.NumberedRecord;
import skytile.publish.topic.RecordReader;
import skytile.publish.topic.ServedTopic;
import skytile.publish.topic.TopicDefinition;
import skytile.save.ledger.Notice;
import skytile.save.ledger.Outlook;
import skytile.serve.http.Call;
import skytile.serve.http.Json;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Unavailable;

/** The survey's notices, as a topic of one partition and as {@code GET /v1/notices}. */
final class NoticeTopic implements ServedTopic {
  static final String NAME = "notices";

  private static final UUID ID = TopicDefinition.idOf(NAME, TopicOrigin.FOUNDING);
  private static final int MAX_WAIT_SECONDS = 60;
  private static final int PAGE = 1000;

  private final HeardOutlook outlook;
  private volatile Optional<NumberedNotices> notices = Optional.empty();
  private volatile CompletableFuture<Void> changed = new CompletableFuture<>();

  NoticeTopic(HeardOutlook outlook) {
    this.outlook = outlook;
  }

  void hear(Outlook next) {
    CompletableFuture<Void> awaited = changed;
    notices = Optional.of(NumberedNotices.of(next.timelines(), next.notices()));
    changed = new CompletableFuture<>();
    awaited.complete(null);
  }

  Route route() {
    return Route.get("/v1/notices", this::list).taking("after", "wait", "limit");
  }

  private Response list(Call call) {
    Query query = call.query();
    int limit = query.pageSize(PAGE, PAGE);
    double waitSeconds = query.decimal("wait", 0, MAX_WAIT_SECONDS).orElse(0.0);
    long deadlineNanos = System.nanoTime() + (long) (waitSeconds * 1e9);
    var _ = outlook.fresh();
    String cursor = query.text("after").filter(it -> !it.isEmpty()).orElse(known().firstCursor());
    while (true) {
      CompletableFuture<?> news = changed;
      NumberedNotices known = known();
      List<ObjectNode> found =
          known.after(cursor).stream().limit(limit).map(known::jsonOf).toList();
      long leftNanos = deadlineNanos - System.nanoTime();
      if (!found.isEmpty() || leftNanos <= 0) {
        String next = found.isEmpty() ? cursor : found.getLast().get("cursor").asText();
        return Response.json(200, Map.of("notices", found, "next", next));
      }
      FutureWaits.forAny(List.of(news, call.caller().gone()), leftNanos);
      Call.requireWanted();
    }
  }

  private NumberedNotices known() {
    return notices.orElseThrow(() -> new Unavailable("the notices are not known here yet"));
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public UUID id() {
    return ID;
  }

  @Override
  public int partitions() {
    return 1;
  }

  @Override
  public CompletableFuture<?> changed() {
    return changed;
  }

  @Override
  public PartitionOffsets offsetsThrough(long exposureId, long deadlineNanos) {
    return known();
  }

  @Override
  public boolean isBehind(PartitionOffsets offsets) {
    return false;
  }

  /** A record's key is its number. */
  @Override
  public RecordReader reader(int partition, Holder client) {
    return (offsets, _, offset) -> {
      var known = (NumberedNotices) offsets;
      Notice notice = known.at(offset);
      byte[] json = Json.bytes(known.jsonAt(offset));
      return List.of(NumberedRecord.of(offset, notice.number(), json));
    };
  }
}
