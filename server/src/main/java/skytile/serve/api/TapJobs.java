package skytile.serve.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.limit.Origin;
import skytile.serve.api.TapJob.Phase;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.PublicUrl;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;

/**
 * {@code /tap/async}, which STILTS uses unless told otherwise. Nothing runs in the background: a
 * job is a query's parameters in this server's memory, and its result is a synchronous answer.
 */
final class TapJobs {
  private static final String PATH = "/tap/async";
  private static final int MEMORY_BYTES = 4 << 20;
  private static final List<String> ORDERS = List.of("PHASE", "ACTION");

  /**
   * Clients need not delete their jobs, so the oldest give way once they have had a few seconds.
   */
  private final class Kept implements Holder {
    private static final long GRACE_NANOS = 10_000_000_000L;

    final TapJob job;
    final Origin origin = Call.holder().origin();
    final long bornNanos = System.nanoTime();
    final Limiter.Permit permit;

    Kept(TapJob job) {
      this.job = job;
      permit = memory.take(this, job.memoryBytes());
    }

    @Override
    public Origin origin() {
      return origin;
    }

    @Override
    public State state() {
      if (!equals(jobs.get(job.id()))) {
        return State.PINNED; // It is still being made.
      }
      return waitedNanos() > GRACE_NANOS ? State.STALLED : State.ACTIVE;
    }

    @Override
    public long waitedNanos() {
      return System.nanoTime() - bornNanos;
    }

    @Override
    public void evict() {
      jobs.remove(job.id(), this);
      permit.close();
    }
  }

  private final TapAnswers answers;
  private final Limiter memory = new Limiter("bytes of TAP jobs", MEMORY_BYTES);
  private final Map<String, Kept> jobs = new ConcurrentHashMap<>();

  TapJobs(TapAnswers answers) {
    this.answers = answers;
  }

  Stream<Route> routes() {
    String job = PATH + "/{job}";
    return Stream.of(
        // No client is shown another's jobs.
        Route.get(PATH, _ -> xml(TapJob.list("jobs", _ -> {}))),
        Route.of("POST", PATH, this::create).withBody(),
        Route.get(job, call -> xml(find(call).job.document(url(call)))),
        Route.of("POST", job, this::change).withBody(),
        Route.of("DELETE", job, this::delete),
        Route.get(job + "/results/result", this::result),
        Route.get(job + "/{part}", this::part),
        Route.of("POST", job + "/{part}", this::change).withBody());
  }

  private Response create(Call call) {
    Map<String, List<String>> given = TapRequest.parameters(call);
    TapJob job = changed(new TapJob(UUID.randomUUID().toString(), Map.of()), given);
    jobs.put(job.id(), new Kept(job));
    return seeOther(PublicUrl.of(call) + PATH + "/" + job.id());
  }

  /** The protocol lets a service pass over a wish for another duration or time of destruction. */
  private Response change(Call call) {
    Kept kept = find(call);
    Map<String, List<String>> given = TapRequest.parameters(call);
    if (TapRequest.only(ORDERS, given).oneOf("ACTION", "DELETE").isPresent()) {
      return delete(call);
    }
    while (!replace(kept, changed(kept.job, given))) {
      kept = find(call);
    }
    return seeOther(url(call));
  }

  /** False if another request has changed or deleted the job meanwhile. */
  private boolean replace(Kept old, TapJob job) {
    Kept next = new Kept(job);
    boolean isReplaced = jobs.replace(job.id(), old, next);
    (isReplaced ? old : next).evict();
    return isReplaced;
  }

  private TapJob changed(TapJob job, Map<String, List<String>> given) {
    Query checked = TapRequest.only(TapRequest.PARAMETERS, given);
    Map<String, List<String>> ofQuery = new TreeMap<>();
    for (String name : TapRequest.PARAMETERS) {
      checked.text(name).ifPresent(value -> ofQuery.put(name, List.of(value)));
    }
    return job.with(ofQuery).after(TapRequest.only(ORDERS, given), answers::check);
  }

  private Response delete(Call call) {
    Optional.ofNullable(jobs.remove(find(call).job.id())).ifPresent(Kept::evict);
    return seeOther(PublicUrl.of(call) + PATH);
  }

  private Response result(Call call) {
    TapJob job = inPhase(Phase.COMPLETED, call);
    return answers.answer(call, job.request(), job.outcome().table().orElseThrow());
  }

  private Response part(Call call) {
    TapJob job = find(call).job;
    String name = call.pathText("part");
    return switch (name) {
      case "phase" -> text(job.phase().name());
      case "destruction" -> text(job.destruction().toString());
      case "executionduration" -> text("0");
      case "quote", "owner" -> text("");
      case "parameters" -> xml(TapJob.list(name, job.parameterList()));
      case "results" -> xml(TapJob.list(name, job.resultList(url(call))));
      case "error" ->
          Response.of(
              TapRequest.VOTABLE,
              VoTable.error(VoTable.Version.V1_4, inPhase(Phase.ERROR, call).outcome().mistake()));
      default -> throw new HttpError(404, "a job has no " + name);
    };
  }

  private TapJob inPhase(Phase phase, Call call) {
    TapJob job = find(call).job;
    if (job.phase() != phase) {
      throw new HttpError(404, "the job's phase is %s, not %s".formatted(job.phase(), phase));
    }
    return job;
  }

  private Kept find(Call call) {
    Kept kept = jobs.get(call.pathText("job"));
    if (kept == null || kept.job.destruction().isBefore(Instant.now())) {
      throw new HttpError(404, "this server has no such job; send the query again");
    }
    return kept;
  }

  private static String url(Call call) {
    return PublicUrl.of(call) + PATH + "/" + call.pathText("job");
  }

  private static Response seeOther(String url) {
    return new Response.Whole(303, "text/plain", Map.of("Location", url), new byte[0]);
  }

  private static Response xml(byte[] document) {
    return Response.of("text/xml", document);
  }

  private static Response text(String value) {
    return Response.text("text/plain", value);
  }
}
