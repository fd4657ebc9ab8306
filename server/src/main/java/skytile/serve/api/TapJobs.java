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
import skytile.world.Unavailable;

/**
 * {@code /tap/async}, which STILTS uses unless told otherwise. Nothing runs in the background: a
 * job is a query's parameters in this server's memory, and its result is a synchronous answer.
 */
final class TapJobs {
  private static final String PATH = "/tap/async";
  private static final int MEMORY_BYTES = 8 << 20;

  /** For one client's unfetched jobs. So a batch is refused before it can cost anyone a job. */
  private static final int CLIENT_BYTES = MEMORY_BYTES / 2;

  private static final List<String> ORDERS = List.of("PHASE", "ACTION");

  /** Clients need not delete their jobs, so those that have served give way, the oldest first. */
  private final class Kept implements Holder {
    final TapJob job;
    final Origin origin = Call.holder().origin();
    final long bornNanos = System.nanoTime();
    final Limiter.Permit permit;
    volatile boolean isFetched;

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
      return hasServed() ? State.IDLE : State.ACTIVE;
    }

    boolean hasServed() {
      return isFetched || job.phase() == Phase.ABORTED || hasExpired();
    }

    boolean hasExpired() {
      return job.destruction().isBefore(Instant.now());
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
        Route.get(PATH, this::list),
        Route.of("POST", PATH, this::create).withBody(),
        Route.get(job, this::document),
        Route.of("POST", job, this::change).withBody(),
        Route.of("DELETE", job, this::delete),
        Route.get(job + "/results/result", this::result),
        Route.get(job + "/{part}", this::part),
        Route.of("POST", job + "/{part}", this::change).withBody());
  }

  private Response create(Call call) {
    Map<String, List<String>> given = TapRequest.parameters(call);
    requireRoom(Call.holder().origin());
    String owner = TapJobList.ownerOf(call);
    TapJob job = changed(new TapJob(UUID.randomUUID().toString(), owner), given);
    jobs.put(job.id(), new Kept(job));
    return seeOther(PublicUrl.of(call) + PATH + "/" + job.id())
        .withHeader("Set-Cookie", TapJobList.cookieOf(owner));
  }

  private Response list(Call call) {
    TapJobList list = new TapJobList(call);
    Stream<TapJob> own =
        jobs.values().stream()
            .filter(kept -> !kept.hasExpired() && list.mayShow(kept.job, kept.origin))
            .map(kept -> kept.job);
    return xml(list.document(own, PublicUrl.of(call) + PATH));
  }

  private void requireRoom(Origin client) {
    long bytes =
        jobs.values().stream()
            .filter(kept -> kept.origin.equals(client) && !kept.hasServed())
            .mapToLong(kept -> kept.job.memoryBytes())
            .sum();
    if (bytes >= CLIENT_BYTES) {
      throw new Unavailable(
          "your unfetched jobs have reached the limit of %s bytes; fetch or delete some"
              .formatted(CLIENT_BYTES));
    }
  }

  /** It holds all that there is to know of a job that has failed. */
  private Response document(Call call) {
    Kept kept = find(call);
    if (kept.job.phase() == Phase.ERROR) {
      kept.isFetched = true;
    }
    return xml(kept.job.document(url(call)));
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
    Kept kept = inPhase(Phase.COMPLETED, call);
    Response result =
        answers.answer(call, kept.job.request(), kept.job.outcome().table().orElseThrow());
    kept.isFetched = true;
    return result;
  }

  private Response error(Call call) {
    Kept kept = inPhase(Phase.ERROR, call);
    kept.isFetched = true;
    return Response.of(
        TapRequest.VOTABLE, VoTable.error(VoTable.Version.V1_4, kept.job.outcome().mistake()));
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
      case "error" -> error(call);
      default -> throw new HttpError(404, "a job has no " + name);
    };
  }

  private Kept inPhase(Phase phase, Call call) {
    Kept kept = find(call);
    if (kept.job.phase() != phase) {
      // astroquery asks for a failed job's result, and shows only this refusal.
      String why = "the job's phase is %s, not %s".formatted(kept.job.phase(), phase);
      String mistake = kept.job.outcome().mistake();
      throw new HttpError(404, mistake.isEmpty() ? why : why + ": " + mistake);
    }
    return kept;
  }

  private Kept find(Call call) {
    Kept kept = jobs.get(call.pathText("job"));
    if (kept == null || kept.hasExpired()) {
      throw new HttpError(404, "this server has no such job; send the query again");
    }
    return kept;
  }

  private static String url(Call call) {
    return PublicUrl.of(call) + PATH + "/" + call.pathText("job");
  }

  private static Response.Whole seeOther(String url) {
    return new Response.Whole(303, "text/plain", Map.of("Location", url), new byte[0]);
  }

  private static Response xml(byte[] document) {
    return Response.of("text/xml", document);
  }

  private static Response text(String value) {
    return Response.text("text/plain", value);
  }
}
