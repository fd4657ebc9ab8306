package skytile.telescope;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.client.Upload;
import skytile.exposure.Band;
import skytile.table.ExposureStamp;
import skytile.table.UnitsHistory;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * A watcher's say in the deadlines. A thread of its own keeps telling the leader that the watcher
 * is there, and no deadline then passes until the watcher has answered the leader's roll call. So
 * whatever stops, blinds or delays the watcher holds the deadline, with no code for that fault.
 *
 * <p>A cluster of release 5.0 has no roll call, and is only told while more is known to be coming.
 */
final class Attendance implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** An exposure's time is up, unless someone has more of it. */
  record Call(long exposureId, long number) {}

  /**
   * What the leader is told.
   *
   * @param offer the number of the latest request with chips, or one past it once that is void
   * @param exposureId of that request, while it is open
   * @param withheld the most chips of another time or band that the answers leave out
   */
  private record Word(long offer, Optional<Long> exposureId, List<Call> answers, int withheld) {
    Word(long offer, Optional<Long> exposureId) {
      this(offer, exposureId, List.of(), 0);
    }
  }

  /** The cluster's last final answer to this client. */
  private record Heard(Client client, Reply reply) {}

  private final long run = new SecureRandom().nextLong(1L << 53);
  private final String folder;
  private final Semaphore news = new Semaphore(0);
  private final Thread thread = Thread.ofVirtual().name("attendance").unstarted(this::keepTelling);
  private volatile Optional<Client> client = Optional.empty();
  private volatile Word word = new Word(0, Optional.empty());
  private volatile String origin = "";
  private volatile boolean hadChips;
  private volatile Optional<Long> coming = Optional.empty();
  private volatile Optional<Heard> heard = Optional.empty();

  Attendance(Path folder) {
    this.folder = hostName() + ":" + FileNames.absolute(folder);
  }

  /** The resolver's way to it may take many seconds. */
  private static String hostName() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException notLinux) {
      return System.getenv().getOrDefault("HOSTNAME", "");
    }
  }

  /** Begins, or goes on with another client. */
  void through(Client now) {
    boolean isFirst = client.isEmpty();
    client = Optional.of(now);
    if (isFirst) {
      thread.start();
    }
  }

  /**
   * Marks a request as all that the watcher has, in place of any before it.
   *
   * @param units under which its files were read
   */
  Upload offer(Upload chips, UnitsHistory units, Client to) throws InterruptedException {
    noteChips();
    if (replyTo(to).isEmpty()) {
      tell(to);
    }
    Reply reply = replyTo(to).orElseThrow(() -> new Unavailable("no node can answer"));
    if (reply.status() != HTTP_OK) {
      requireLetIn();
      withdraw();
      return chips;
    }
    say(new Word(word.offer + 1, Optional.of(chips.exposureId())));
    return chips.with("offer", run + "," + word.offer).with("readUnder", units.mark());
  }

  /** The leader may be too new to know that, and would not wait for a stopped watcher. */
  void noteChips() {
    hadChips = true;
  }

  /** Whether this is still the watcher's offer. A cluster of release 5.0 knows of none. */
  boolean isOffered(Upload upload) {
    return (run + "," + word.offer).equals(upload.parameters().get("offer"));
  }

  void withdraw() {
    if (word.exposureId.isPresent()) {
      say(new Word(word.offer + 1, Optional.empty()));
    }
  }

  /** The exposure of which the watcher knows that it has more to send, if there is one. */
  void expect(Optional<Long> exposureId) {
    coming = exposureId;
  }

  Optional<Long> expected() {
    return coming;
  }

  List<Call> calls() {
    return client.flatMap(this::replyTo).stream()
        .flatMap(reply -> reply.json().path("calls").valueStream())
        .map(it -> new Call(it.path("exposureId").asLong(), it.path("number").asLong()))
        .toList();
  }

  /** The exposures whose chips wait at the leader. */
  List<Ballot.Leading> gathering() {
    return client.flatMap(this::replyTo).stream()
        .flatMap(reply -> reply.json().path("gathering").valueStream())
        .map(
            it ->
                new Ballot.Leading(
                    new ExposureStamp(
                        it.path("exposureId").asLong(),
                        it.path("mjd").asDouble(),
                        Band.parse(it.path("band").asText())),
                    it.path("chips").asInt()))
        .toList();
  }

  /** Each of these was followed by a whole look, which found no more than is offered. */
  void answer(List<Call> calls, int withheld) {
    if (!calls.equals(word.answers) || withheld != word.withheld) {
      say(new Word(word.offer, word.exposureId, calls, withheld));
    }
  }

  /**
   * Notes the folder's {@link FolderOrigin}, and returns whether that has changed. The answers so
   * far were then of another folder, and are void.
   */
  boolean noteOrigin(String now) {
    if (now.equals(origin)) {
      return false;
    }
    answer(List.of(), 0);
    origin = now;
    return true;
  }

  /** Throws if the token is refused, which must be read again before the leader hears any more. */
  void requireLetIn() {
    Optional<Reply> last = client.flatMap(this::replyTo);
    if (last.filter(it -> it.status() == HTTP_UNAUTHORIZED || it.status() == HTTP_FORBIDDEN)
        .isPresent()) {
      throw new BadInput("refused (%s): %s".formatted(last.get().status(), last.get().message()));
    }
  }

  private Optional<Reply> replyTo(Client asker) {
    return heard.filter(it -> it.client.equals(asker)).map(Heard::reply);
  }

  private void say(Word next) {
    word = next;
    news.release();
  }

  private void keepTelling() {
    try {
      while (true) {
        try {
          tell(client.orElseThrow());
        } catch (BadInput untrustedNode) {
          // The watcher meets the same, and reports it.
        }
        var _ = news.tryAcquire(PAUSE.toNanos(), TimeUnit.NANOSECONDS);
        news.drainPermits();
      }
    } catch (InterruptedException closed) {
      // The watcher has ended.
    }
  }

  /** The last word of a watcher that is told to end. It takes back any offer. */
  void signOff() throws InterruptedException {
    close();
    if (client.isPresent()) {
      String last = "&stopped=true&hadChips=" + (hadChips || origin.isEmpty());
      Reply _ = client.get().post(targetFor(word.offer + 1) + last, PATIENCE);
    }
  }

  private String targetFor(long offer) {
    return "/v1/watchers?offer=%s,%s&folder=%s"
        .formatted(run, offer, URLEncoder.encode(folder, UTF_8));
  }

  private void tell(Client to) throws InterruptedException {
    String originBefore = origin;
    Word now = word;
    String target =
        targetFor(now.offer)
            + (originBefore.isEmpty() ? "" : "&origin=" + URLEncoder.encode(originBefore, UTF_8))
            + now.exposureId.map(id -> "&exposureId=" + id).orElse("")
            + (now.withheld == 0 ? "" : "&withheld=" + now.withheld)
            + (now.answers.isEmpty()
                ? ""
                : now.answers.stream()
                    .map(it -> "" + it.number)
                    .collect(joining(",", "&answers=", "")));
    Reply reply = to.post(target, PATIENCE);
    if (reply.isFinal()) {
      heard = Optional.of(new Heard(to, reply));
    }
    Optional<Long> id = coming;
    if (reply.status() != HTTP_OK && id.isPresent()) {
      Reply _ = to.post("/v1/exposures/" + id.get() + "/coming", PATIENCE);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
