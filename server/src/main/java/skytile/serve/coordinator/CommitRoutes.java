package skytile.serve.coordinator;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import skytile.exposure.ContentHash;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.wire.Envelope;
import skytile.world.BadInput;

/**
 * Both ends of copying the commits to a backup or a mirror. An answer is a {@link CommitCopy}, or
 * has no bytes if there is none, or none that is new.
 */
public final class CommitRoutes {
  private static final String PATH = BackupRoutes.PATH + CommitCopy.FILE;
  private static final String UNLESS = "unless";

  /** Anybody may ask the feed, so one copy serves all for this long at least. */
  private static final Duration SHARED_FOR = Duration.ofMillis(250);

  /** And for so many times as long as it took to make. */
  private static final int REST_FACTOR = 10;

  private record Shared(byte[] bytes, String mark, long untilNanos) {}

  private final Supplier<Optional<CommitCopy>> survey;
  private final UnaryOperator<CommitCopy> withOwn;
  private Shared shared = new Shared(new byte[0], "", System.nanoTime());

  /**
   * Both may block.
   *
   * @param withOwn adds what only a backup gets
   */
  public CommitRoutes(Supplier<Optional<CommitCopy>> survey, UnaryOperator<CommitCopy> withOwn) {
    this.survey = survey;
    this.withOwn = withOwn;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("POST", PATH, _ -> answer(encode(survey.get().map(withOwn))))
            .needing(Route.Access.ADMIN),
        Route.get("/v1/feed/" + CommitCopy.FILE, this::feed).taking(UNLESS));
  }

  /**
   * Empty if the source has yet to be upgraded, or is a mirror that has no copy.
   *
   * @param post as for {@link BackupRoutes#snapshot}
   */
  static Optional<CommitCopy> forBackup(Function<String, byte[]> post) {
    try {
      return decode(post.apply(PATH));
    } catch (BadInput refusal) {
      if (String.valueOf(refusal.getMessage()).contains("no route")) {
        return Optional.empty();
      }
      throw refusal;
    }
  }

  /** What a mirror asks for, as a backup would name it, if it holds these bytes. */
  static String targetUnless(byte[] held) {
    return PATH + "?" + UNLESS + "=" + markOf(held);
  }

  static Optional<CommitCopy> decode(byte[] answer) {
    return Optional.of(answer)
        .filter(it -> it.length > 0)
        .map(it -> CommitCopy.decode(it, "the answer to " + PATH));
  }

  private Response feed(Call call) {
    Shared now = shared();
    return answer(
        call.query().text(UNLESS).equals(Optional.of(now.mark())) ? new byte[0] : now.bytes());
  }

  /** A failure is shared too, or a crowd would wait for the leader one after another. */
  private synchronized Shared shared() {
    long startNanos = System.nanoTime();
    if (startNanos - shared.untilNanos() >= 0) {
      byte[] bytes = new byte[0];
      long restNanos = 0;
      try {
        Optional<CommitCopy> copy = survey.get();
        startNanos = System.nanoTime();
        bytes = encode(copy.map(CommitCopy::forStrangers));
        restNanos = REST_FACTOR * (System.nanoTime() - startNanos);
      } finally {
        restNanos = Math.max(restNanos, SHARED_FOR.toNanos());
        shared = new Shared(bytes, markOf(bytes), System.nanoTime() + restNanos);
      }
    }
    return shared;
  }

  private static String markOf(byte[] bytes) {
    return HexFormat.of().formatHex(ContentHash.sha256().digest(bytes), 0, 16);
  }

  private static byte[] encode(Optional<CommitCopy> copy) {
    return copy.map(Envelope::encode).orElse(new byte[0]);
  }

  private static Response answer(byte[] bytes) {
    return Response.of("application/octet-stream", bytes);
  }
}
