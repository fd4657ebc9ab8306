package skytile.serve.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import org.apache.james.mime4j.MimeException;
import org.jspecify.annotations.Nullable;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.limit.Origin;
import skytile.world.BadInput;
import skytile.world.BulkInput;
import skytile.world.Gzip;
import skytile.world.Unavailable;

/**
 * Reads the bodies of one kind of request, within one budget of memory. A body takes its whole
 * share at once, so that half-read bodies never wait for each other.
 */
public final class BodyReader {
  /** Bodies up to this size skip the budget: the limit on requests in progress bounds them. */
  private static final int UNCOUNTED_BYTES = 32 << 10;

  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final int maxBodyBytes;
  private final int heapBytes;
  private final Limiter budget;

  /**
   * Makes a budget.
   *
   * @param maxBodyBytes the limit of one body, both before and after gzip is undone
   * @param budgetBytes what all may hold at once; at least the limit of one
   */
  public BodyReader(int maxBodyBytes, long budgetBytes) {
    this(maxBodyBytes, budgetBytes, maxBodyBytes);
  }

  /** The same, where each body keeps only so much on the heap, and the rest in temporary files. */
  public BodyReader(int maxBodyBytes, long budgetBytes, int heapBytes) {
    this.heapBytes = heapBytes;
    this.maxBodyBytes = maxBodyBytes;
    this.budget = new Limiter("bytes of request bodies", budgetBytes);
  }

  /**
   * Checks a body's encoding and declared size, without reading it.
   *
   * @param rank when memory is short, the lowest of a client's goes first
   */
  public Body open(Call call, long rank) {
    String encoding = call.header("Content-Encoding").orElse("identity").toLowerCase(Locale.ROOT);
    if (!List.of("identity", "gzip", "x-gzip").contains(encoding)) {
      throw new HttpError(415, "Content-Encoding '" + encoding + "' is not gzip or identity");
    }
    String transfer = call.header("Transfer-Encoding").orElse("chunked");
    if (!transfer.equalsIgnoreCase("chunked")) {
      throw new HttpError(415, "Transfer-Encoding '" + transfer + "' is not chunked");
    }
    long declaredBytes = call.header("Content-Length").map(Long::parseLong).orElse(-1L);
    if (declaredBytes > maxBodyBytes) {
      throw tooLarge();
    }
    BadInput.require(call.header("Content-Range").isEmpty(), Part.FRAGMENT);
    boolean gzip = !encoding.equals("identity");
    return new Body(call, rank, gzip, gzip ? -1 : (int) declaredBytes);
  }

  /** Blocks while requests {@linkplain Body#hold hold} more than the budget. */
  public void awaitWithinBudget() {
    budget.await(Holder.NODE, 0, 0, PATIENCE).close();
  }

  private BadInput tooLarge() {
    return MemoryShare.explain(
        new BadInput.TooLarge("the body is past the limit of " + maxBodyBytes + " bytes"),
        MemoryShare.PROCESS_MIB);
  }

  /** One body, to be read once. It counts against the budget until it is closed. */
  public final class Body implements AutoCloseable, Holder {
    private final Call call;
    private final long rank;
    private final boolean gzip;
    private final int knownBytes;
    private final BodyDigests digests;
    private final BodySpool spool = new BodySpool(heapBytes);
    private Limiter.@Nullable Permit memory;

    /** When it was granted its memory. Set only while it is being received. */
    private volatile OptionalLong receivingSinceNanos = OptionalLong.empty();

    private Body(Call call, long rank, boolean gzip, int knownBytes) {
      this.call = call;
      digests = new BodyDigests(call);
      this.rank = rank;
      this.gzip = gzip;
      this.knownBytes = knownBytes;
    }

    /** For a reader that keeps whole bodies on the heap. */
    public byte[] bytes() {
      return whole().array();
    }

    public ByteBuffer whole() {
      try (InputStream in = content()) {
        ByteBuffer bytes = spool.add(in, knownBytes);
        digests.check();
        hold(Math.min(heapBytes, bytes.remaining()));
        return bytes;
      } catch (IOException e) {
        throw new BadInput("the body is not whole, valid gzip: " + e.getMessage());
      }
    }

    /** The parts of a {@code multipart/form-data} body, in the order sent. */
    public List<Part> parts(int maxParts) {
      try (InputStream in = content()) {
        List<Part> parts =
            Part.readAll(in, call.header("Content-Type").orElse(""), maxParts, spool);
        // Gzip's checksum comes after the last boundary, and is checked only when it is read.
        in.transferTo(OutputStream.nullOutputStream());
        digests.check();
        hold(
            Math.min(
                heapBytes, parts.stream().mapToLong(part -> part.content().remaining()).sum()));
        return parts;
      } catch (IOException | MimeException e) {
        throw new BadInput("the multipart body is malformed or cut short: " + e.getMessage());
      }
    }

    /** Says how much memory the request holds now, such as after parsing. Never waits. */
    public void hold(long bytes) {
      long counted = bytes > UNCOUNTED_BYTES ? bytes : 0;
      receivingSinceNanos = OptionalLong.empty();
      if (memory == null) {
        memory = budget.take(this, 0);
      }
      memory.resize(counted);
    }

    @Override
    public void close() {
      spool.close();
      if (memory != null) {
        memory.close();
      }
    }

    @Override
    public Origin origin() {
      return call.caller().holder().origin();
    }

    /** Only a body that is slow to arrive can be evicted. One that has arrived is soon released. */
    @Override
    public State state() {
      long stallNanos = call.caller().stall().toNanos();
      return receivingSinceNanos.stream().anyMatch(t -> System.nanoTime() - t >= stallNanos)
          ? call.caller().state()
          : State.PINNED;
    }

    @Override
    public long waitedNanos() {
      return call.caller().waitedNanos();
    }

    @Override
    public void evict() {
      call.body().fail(new Unavailable("this body came slowly, and others needed its memory"));
    }

    private InputStream content() throws IOException {
      if (knownBytes > UNCOUNTED_BYTES) {
        reserve(knownBytes);
      }
      InputStream sent = new Metered(digests.hashing(call.body()));
      return gzip ? new Metered(Gzip.unpacking(sent)) : sent;
    }

    private void reserve(long bytes) {
      memory = budget.await(this, Math.min(heapBytes, bytes), rank, PATIENCE);
      receivingSinceNanos = OptionalLong.of(System.nanoTime());
      call.body().widen();
    }

    /** A body of unknown size is charged as the largest, once it proves not to be tiny. */
    private final class Metered extends BulkInput {
      private final InputStream source;
      private long count;

      Metered(InputStream source) {
        this.source = source;
      }

      @Override
      public int read(byte[] out, int offset, int length) throws IOException {
        int read = length == 0 ? 0 : source.read(out, offset, length);
        count += Math.max(0, read);
        if (count > maxBodyBytes) {
          throw tooLarge();
        }
        if (count > UNCOUNTED_BYTES && memory == null) {
          reserve(maxBodyBytes);
        }
        return read;
      }

      @Override
      public int available() throws IOException {
        return source.available();
      }

      @Override
      public void close() throws IOException {
        source.close();
      }
    }
  }
}
