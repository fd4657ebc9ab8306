package skytile.serve.feed;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.mirror.Notes;
import skytile.mirror.Upstream;
import skytile.publish.feed.LastSaved;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterSource;
import skytile.serve.backup.BackupRoutes;
import skytile.store.replica.ShardCopy;
import skytile.wire.Envelope;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.Urls;

/**
 * A mirror's upstreams, over HTTP. Beside the given ones it tries the nodes that their cluster last
 * named, which it keeps on disk, so it outlives every node that it was started with.
 */
public final class HttpUpstream implements Upstream {
  /** The nodes that were last named, and the given URLs that led to them. */
  public record KnownNodes(List<String> given, List<String> learnt) {}

  private static final Logger LOG = LoggerFactory.getLogger(HttpUpstream.class);
  private static final String FILE = "nodes";

  private static final Duration QUESTION_LIMIT = Duration.ofSeconds(8);
  private static final Duration PAGE_LIMIT = Duration.ofSeconds(60);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** A page that is refused this often may be damaged upstream, and is asked for in parts. */
  private static final int PAGE_REFUSALS = 10;

  static {
    // A copy has dozens of reads under way, and Java would keep only five of their connections
    // open.
    System.setProperty("http.maxConnections", "64");
  }

  private final List<URI> given;
  private final SSLContext tls;
  private final SSLSocketFactory sockets;
  private final Disk disk;
  private final ExecutorService threads = Executors.newCachedThreadPool(threads());
  private final ExecutorService writer = Executors.newSingleThreadExecutor(threads());
  private final Errands questions = new Errands("the cluster's state", Timeouts.LATE, threads);
  private final Errands registerPages = new Errands("the register", Timeouts.LOST, threads);
  private final Errands shardPages = new Errands("a page", Timeouts.LOST, threads);
  private final Errands files = new Errands("a file", Timeouts.LOST, threads);
  private List<URI> learnt;

  /** With no URL, it never answers. */
  public HttpUpstream(List<URI> given, SSLContext tls, Disk disk) {
    this.given = given;
    this.tls = tls;
    sockets = tls.getSocketFactory();
    this.disk = disk;
    learnt =
        Notes.read(disk, FILE, KnownNodes.class)
            .filter(known -> known.given().equals(text(given)))
            .map(known -> known.learnt().stream().map(URI::create).toList())
            .orElse(List.of());
  }

  @Override
  public List<String> urls() {
    return text(Stream.concat(given.stream(), learnt.stream()).distinct().toList());
  }

  @Override
  public Connection connect(String url) {
    return new FeedConnection(URI.create(url), tls);
  }

  /** Addresses are believed only if the one in use is among them: others may be private. */
  @Override
  public void learn(String url, List<String> addresses) {
    URI from = URI.create(url);
    if (addresses.contains(from.getAuthority())) {
      List<URI> named =
          addresses.stream()
              .map(
                  at ->
                      given.stream()
                          .filter(it -> it.getAuthority().equals(at))
                          .findFirst()
                          .orElse(URI.create(from.getScheme() + "://" + at)))
              .toList();
      if (!named.equals(learnt)) {
        learnt = named;
        writer.execute(() -> remember(new KnownNodes(text(given), text(named))));
      }
    }
  }

  private void remember(KnownNodes known) {
    try {
      disk.write(FILE, Envelope.encode(known));
    } catch (UncheckedIOException e) {
      LOG.warn("the cluster's nodes could not be noted: {}", e.getMessage());
    }
  }

  /** A page names its history, so even an upstream that is not current may give it. */
  @Override
  public void prefer(List<String> best, List<String> others) {
    List<URI> all = Stream.concat(best.stream(), others.stream()).map(URI::create).toList();
    questions.offer(all.subList(0, best.size()));
    registerPages.offer(all);
    shardPages.offer(all);
    files.offer(all);
  }

  @Override
  public CompletableFuture<LastSaved> lastSaved() {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            byte[] answer = questions.run(from -> get(from, "/saved", QUESTION_LIMIT));
            return decode(answer, LastSaved.class);
          } catch (IOException e) {
            throw cannotAsk(e);
          }
        },
        threads);
  }

  /** Asks one upstream alone, and blocks. */
  <T> T ask(String url, String target, Class<T> type) throws IOException {
    try (InputStream in = get(URI.create(url), target, QUESTION_LIMIT)) {
      return decode(in.readAllBytes(), type);
    }
  }

  @Override
  public ShardCopy.Source pages(LongFunction<CompletableFuture<Lineage>> history) {
    return BackupRoutes.pages(
        target -> page(shardPages, target, true), asOf -> history.apply(asOf).join(), threads);
  }

  /** What a backup would get from this path. It blocks, and tries once. */
  public byte[] file(String backupTarget) {
    return page(files, backupTarget, false);
  }

  @Override
  public RegisterSource register() {
    RegisterSource source =
        BackupRoutes.register(target -> page(registerPages, target, false), threads);
    return (after, within) ->
        source
            .rows(after, within)
            .exceptionallyCompose(
                why -> Futures.unavailable("its register cannot be read: " + Futures.cause(why)));
  }

  /**
   * If patient, it waits out any outage, so that a copy goes on from the page at which it stopped.
   */
  private byte[] page(Errands errands, String target, boolean isPatient) {
    for (int refusals = 0; ; LockSupport.parkNanos(PAUSE.toNanos())) {
      try {
        return errands.run(from -> get(from, FeedRoutes.pageTarget(target), PAGE_LIMIT));
      } catch (IOException e) {
        if (!isPatient || (errands.hasUpstream() && ++refusals == PAGE_REFUSALS)) {
          throw new Unavailable("no upstream gives a page: " + e.getMessage());
        }
      }
    }
  }

  private static <T> T decode(byte[] answer, Class<T> type) throws IOException {
    return Envelope.decode(type, answer, "the upstream's answer")
        .orElseThrow(() -> new IOException("its answer fails its checksum"));
  }

  static Unavailable cannotAsk(IOException why) {
    return new Unavailable("the upstream cannot be asked: " + why.getMessage());
  }

  private InputStream get(URI from, String target, Duration silence) throws IOException {
    URI url = Urls.below(from, FeedRoutes.PATH + target);
    HttpURLConnection http = (HttpURLConnection) url.toURL().openConnection();
    if (http instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(sockets);
    }
    http.setInstanceFollowRedirects(false);
    http.setConnectTimeout((int) Timeouts.ANSWER.toMillis());
    http.setReadTimeout((int) silence.toMillis());
    int status = http.getResponseCode();
    if (status != HttpURLConnection.HTTP_OK) {
      try (InputStream body =
          Objects.requireNonNullElseGet(http.getErrorStream(), InputStream::nullInputStream)) {

        throw new IOException(
            "it answers %s %s"
                .formatted(status, new String(body.readNBytes(300), StandardCharsets.UTF_8)));
      }
    }
    return http.getInputStream();
  }

  private static List<String> text(List<URI> urls) {
    return urls.stream().map(URI::toString).toList();
  }

  private static ThreadFactory threads() {
    return Thread.ofPlatform().name("upstream-", 0).daemon().factory();
  }
}
