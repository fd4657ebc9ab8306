package skytile.table;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import skytile.world.BadInput;

/**
 * The bytes that reading one input may produce beyond the input itself: what is unpacked, and what
 * parsed headers take. A reader spends before it lets a library allocate. Thread-safe.
 */
public final class ReadBudget {
  /** For an upload: over three times what the largest exposure takes in Avro. */
  public static final long UPLOAD_BYTES = 256 << 20;

  /** Less than for an upload, because sending a watchlist takes no token. */
  public static final long WATCHLIST_BYTES = 64 << 20;

  /**
   * The charge for each of a file's tables, since each is held against the whole file's keywords.
   */
  public static final long TABLE_BYTES = 256 << 10;

  private final long maxBytes;
  private final AtomicLong spentBytes = new AtomicLong();
  private final Map<String, Object> parsed = new ConcurrentHashMap<>();
  private long briefBytes;

  public ReadBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** For a watchlist or a list of ids. A lower limit on its rows than a million lowers this too. */
  public static ReadBudget ofPublicTable(int maxRows) {
    return new ReadBudget(
        Math.clamp(WATCHLIST_BYTES * maxRows / 1_000_000, WATCHLIST_BYTES / 8, WATCHLIST_BYTES));
  }

  /** For the user's own files, in the user's own process. */
  public static ReadBudget unlimited() {
    return new ReadBudget(Long.MAX_VALUE);
  }

  public boolean isLimited() {
    return maxBytes != Long.MAX_VALUE;
  }

  /** A telescope sends the same schema with every chip, and it is parsed and paid for once. */
  public <T> T parseOnce(String schema, Class<T> type, Function<String, T> parser) {
    return type.cast(parsed.computeIfAbsent(schema, parser));
  }

  /** Runs work that keeps none of its memory. One runs at a time, so only the largest is paid. */
  public synchronized <T> T briefly(long bytes, Supplier<T> work) {
    if (bytes > briefBytes) {
      spend(bytes - briefBytes);
      briefBytes = bytes;
    }
    return work.get();
  }

  /** Reads the stream to its end, and pays for it. */
  public byte[] readAll(InputStream in) throws IOException {
    byte[] bytes =
        in.readNBytes(Math.clamp(maxBytes - spentBytes.get(), 0, Integer.MAX_VALUE - 1) + 1);
    spend(bytes.length);
    return bytes;
  }

  public void spend(long bytes) {
    if (bytes < 0) {
      throw new BadInput("the file declares a negative size");
    }
    if (spentBytes.addAndGet(bytes) > maxBytes) {
      throw new BadInput.TooLarge(
          "the table's headers and compressed blocks unpack to more than the limit of %s bytes"
              .formatted(maxBytes));
    }
  }
}
