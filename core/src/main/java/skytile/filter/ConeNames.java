package skytile.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Optional;
import skytile.world.BadInput;

/** The names of a watchlist's rows, as UTF-8 end to end. */
final class ConeNames {
  private static final int MAX_BYTES = 40 << 20;

  private final IntArrayList offsets = IntArrayList.of(0);
  private byte[] text = {};
  private int longestBytes;

  void add(String name) {
    byte[] utf8 = name.getBytes(UTF_8);
    int end = offsets.getLast() + utf8.length;
    if (end > MAX_BYTES) {
      throw new BadInput.TooLarge("the names take more than the limit of " + MAX_BYTES + " bytes");
    }
    if (end > text.length) {
      text = Arrays.copyOf(text, Math.min(MAX_BYTES, 2 * end));
    }
    System.arraycopy(utf8, 0, text, end - utf8.length, utf8.length);
    offsets.add(end);
    longestBytes = Math.max(longestBytes, utf8.length);
  }

  /** Gives back the room that was kept for more. */
  void trim() {
    text = Arrays.copyOf(text, offsets.getLast());
    offsets.trim();
  }

  Optional<String> of(int row) {
    int start = offsets.getInt(row);
    return Optional.of(new String(text, start, offsets.getInt(row + 1) - start, UTF_8))
        .filter(name -> !name.isEmpty());
  }

  long memoryBytes() {
    return text.length + (long) Integer.BYTES * offsets.size();
  }

  int longestBytes() {
    return longestBytes;
  }
}
