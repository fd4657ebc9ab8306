package skytile.publish.send;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.cluster.security.Tokens;
import skytile.serve.http.HttpLimits;
import skytile.serve.http.HttpServer;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Invariants;

/**
 * The processor time of sending shared alerts, beside plain sockets. Its arguments are the readers,
 * an alert's bytes, the alerts in a block, and the blocks. Under 100 readers, each has a thread
 * that sends as fast as it can. Of more, one thread gives a block to each in turn.
 */
final class SendBenchmark {
  private interface Sending {
    void send(int block) throws Exception;
  }

  private final int readers;
  private final int alertsABlock;
  private final int blocks;
  private final int blockBytes;
  private final AlertBytes alerts;
  private final ByteBuffer plainBytes;
  private final SendMemory memory = new SendMemory(Long.MAX_VALUE);
  private final ExecutorService senders =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("sender").factory());
  private final ExecutorService readerThreads;
  private int plainPort;

  private SendBenchmark(int readers, int alertBytes, int alertsABlock, int blocks) {
    this.readers = readers;
    this.alertsABlock = alertsABlock;
    this.blocks = blocks;
    blockBytes = alertsABlock * (alertBytes + AlertBytes.TAG_BYTES);
    plainBytes = ByteBuffer.allocateDirect(blocks * blockBytes);
    var builder = new AlertBytes.Builder(blocks * alertsABlock, plainBytes.capacity());
    for (int row = 0; row < blocks * alertsABlock; row++) {
      builder.add(new byte[alertBytes]);
    }
    alerts = builder.build();
    readerThreads =
        Executors.newThreadPerTaskExecutor(
            isCrowd() ? Thread.ofVirtual().factory() : Thread.ofPlatform().factory());
  }

  public static void main(String[] arguments) throws Exception {
    int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    new SendBenchmark(numbers[0], numbers[1], numbers[2], numbers[3]).run();
  }

  private boolean isCrowd() {
    return readers >= 100;
  }

  private void run() throws Exception {
    BlockingQueue<StreamSocket> opened = new LinkedBlockingQueue<>();
    Route route = Route.get("/", _ -> new Response.Streamed("a/b", Map.of(), true, opened::add));
    Tokens tokens = new Tokens(Files.createTempDirectory("tokens"));
    try (var http =
            new HttpServer(
                loopback(0),
                Optional.empty(),
                tokens,
                List.of(route),
                Map::of,
                HttpLimits.DEFAULT);
        var plain = ServerSocketChannel.open().bind(loopback(0))) {
      plainPort = plain.socket().getLocalPort();
      for (int round = 0; round < 5; round++) {
        System.out.printf(
            "plain: %s; stream: %s%n",
            time(plainPort, () -> plain(plain.accept())),
            time(http.port(), () -> streamed(opened.take())));
      }
    }
  }

  /** A few readers are written eight blocks at a time. */
  private Sending plain(SocketChannel socket) throws IOException {
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    int batch = isCrowd() ? 1 : 8;
    return block -> {
      if (block % batch == 0) {
        socket.write(
            plainBytes.slice(block * blockBytes, Math.min(batch, blocks - block) * blockBytes));
      }
      if (block == blocks - 1) {
        socket.close();
      }
    };
  }

  private Sending streamed(StreamSocket socket) {
    StreamFormat format = new AvroContainer("null", true, false);
    Outbox outbox =
        new Outbox(
            socket,
            memory,
            new Turns(System::nanoTime, 1, Duration.ZERO),
            System::nanoTime,
            () -> {});
    return number -> {
      outbox.room().get();
      OpenBlock source = new OpenBlock(format, Recipe.of(Recipe.NEWEST).schema(), Optional.empty());
      for (int row = number * alertsABlock; row < (number + 1) * alertsABlock; row++) {
        source.add(alerts, row, row);
      }
      source.finish();
      Unsent.Block block = new Unsent.Block(format, 0, 0, alertsABlock);
      outbox.add(block, source);
      outbox.fill(block, source, source.bytes());
      outbox.flush();
      if (number == blocks - 1) {
        outbox.finish(socket::end);
      }
    };
  }

  private String time(int port, Callable<Sending> accept) throws Exception {
    List<Future<Long>> reads = new ArrayList<>();
    List<Sending> all = new ArrayList<>();
    for (int reader = 0; reader < readers; reader++) {
      reads.add(readerThreads.submit(() -> read(port)));
      all.add(accept.call());
    }
    long startNanos = System.nanoTime();
    long startCoreNanos = sendersNanos();
    for (List<Sending> some : isCrowd() ? List.of(all) : all.stream().map(List::of).toList()) {
      var _ = senders.submit(() -> send(some));
    }
    long bytes = 0;
    for (Future<Long> read : reads) {
      bytes += read.get();
    }
    Invariants.check(bytes >= (long) readers * plainBytes.capacity(), "all bytes arrive");
    double coreNanos = (double) (sendersNanos() - startCoreNanos);
    return String.format(
        Locale.ROOT,
        "%.1f GB/s, %.3f core-ns a byte, %.1f core-us a block",
        (double) bytes / (System.nanoTime() - startNanos),
        coreNanos / bytes,
        coreNanos / 1e3 / readers / blocks);
  }

  private int send(List<Sending> some) throws Exception {
    for (int block = 0; block < blocks; block++) {
      for (Sending one : some) {
        one.send(block);
      }
      if (isCrowd()) {
        Thread.sleep(50);
      }
    }
    return blocks;
  }

  private static long sendersNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("sender|http-live.*"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private long read(int port) throws IOException {
    try (SocketChannel socket = SocketChannel.open(loopback(port))) {
      // A plain socket that closed with this unread would reset the connection.
      if (port != plainPort) {
        socket.write(US_ASCII.encode("GET / HTTP/1.1\r\n\r\n"));
      }
      ByteBuffer buffer = ByteBuffer.allocateDirect(isCrowd() ? 16 << 10 : 256 << 10);
      long total = 0;
      for (int read; (read = socket.read(buffer.clear())) >= 0; ) {
        total += read;
      }
      return total;
    }
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
