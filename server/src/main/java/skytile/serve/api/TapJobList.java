package skytile.serve.api;

import io.netty.handler.codec.http.cookie.Cookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import skytile.limit.Origin;
import skytile.serve.http.Call;
import skytile.serve.http.Query;
import skytile.world.BadInput;

/**
 * One request for the list of jobs. A job's id opens its query, and strangers may share an address.
 * So a client is shown the jobs that were made with its cookie.
 */
final class TapJobList {
  private static final String COOKIE = "tapJobs";

  private final Call call;
  private final String owner;

  TapJobList(Call call) {
    this.call = call;
    owner = ownerOf(call);
  }

  /** The secret in the request's cookie, or else a new one. */
  static String ownerOf(Call call) {
    return ServerCookieDecoder.LAX.decodeAll(call.header("Cookie").orElse("")).stream()
        .filter(cookie -> cookie.name().equals(COOKIE))
        .map(Cookie::value)
        .filter(secret -> secret.matches("[-0-9a-f]{36}"))
        .findFirst()
        .orElseGet(() -> UUID.randomUUID().toString());
  }

  static String cookieOf(String owner) {
    return COOKIE + "=" + owner + "; HttpOnly; SameSite=Strict";
  }

  boolean mayShow(TapJob job, Origin madeAt) {
    return job.owner().equals(owner)
        || (job.isListedByAddress() && madeAt.equals(Call.holder().origin()) && mayBeAstroquery());
  }

  /**
   * Its GET names no agent. A page of another site has its reader's address, but names an origin.
   */
  private boolean mayBeAstroquery() {
    return call.header("User-Agent").orElse("astroquery").startsWith("astroquery")
        && call.header("Origin").isEmpty();
  }

  /** Those of the jobs that UWS's parameters select, the newest first. */
  byte[] document(Stream<TapJob> jobs, String url) {
    Map<String, List<String>> given = TapRequest.parameters(call);
    List<String> phases = given.getOrDefault("PHASE", List.of());
    Query bounds = TapRequest.only(List.of("AFTER", "LAST"), given);
    Instant after = bounds.text("AFTER").map(TapJobList::timeOf).orElse(Instant.MIN);
    List<TapJob> chosen =
        jobs.filter(job -> phases.isEmpty() || phases.contains(job.phase().name()))
            .filter(job -> job.created().isAfter(after))
            .sorted(Comparator.comparing(TapJob::created).reversed())
            .limit(bounds.whole("LAST", 1, Long.MAX_VALUE).orElse(Long.MAX_VALUE))
            .toList();
    return TapJob.list(
        "jobs", xml -> chosen.forEach(job -> job.reference(xml, url + "/" + job.id())));
  }

  private static Instant timeOf(String text) {
    try {
      return Instant.parse(text.endsWith("Z") ? text : text + "Z");
    } catch (DateTimeParseException _) {
      throw new BadInput("AFTER is '" + text + "', but must be like 2027-01-10T00:42:35Z");
    }
  }
}
