package skytile.publish.send;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Compresses bytes into one block of raw deflate (RFC 1951). Most of an alert is noise, which zlib
 * searches at length even at its fastest level. This looks in just one place for each repeat, and
 * packs alerts about as well: journal/dear-formats.md has the figures.
 */
final class QuickDeflate {
  private static final int WINDOW_BYTES = 32 << 10;
  private static final int LEAST_REPEAT = Integer.BYTES;

  /** The format's longest, 258, has a symbol that follows no rule. */
  private static final int MOST_REPEAT = 257;

  private static final int MOST_HASH_BITS = 13;
  private static final int END_OF_BLOCK = 256;
  private static final int SYMBOLS = 285;
  private static final int DISTANCE_SYMBOLS = 30;

  // A length's symbol tells its top three bits, and a distance's its top two.
  private static final int LENGTH_BITS = 3;
  private static final int DISTANCE_BITS = 2;

  /** A block describes its codes by four bits for each symbol. */
  private static final HuffmanCode LENGTH_CODE = code(16, _ -> 4);

  private static final int DESCRIPTION_BITS = 14 + 19 * 3 + 4 * (SYMBOLS + DISTANCE_SYMBOLS);

  private static final HuffmanCode FIXED_SYMBOLS =
      code(288, symbol -> symbol < 144 || symbol >= 280 ? 8 : symbol < END_OF_BLOCK ? 9 : 7);
  private static final HuffmanCode FIXED_DISTANCES = code(DISTANCE_SYMBOLS, _ -> 5);

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] raw;

  /** For each repeat: where it starts, then 16 bits of length, and 16 of distance back. */
  private final LongArrayList repeats;

  private final int[] symbolCounts = new int[SYMBOLS];
  private final int[] distanceCounts = new int[DISTANCE_SYMBOLS];

  private final byte[] packed;
  private int packedBytes;

  // What does not yet fill a byte.
  private long pending;
  private int pendingBits;

  private QuickDeflate(byte[] raw) {
    this.raw = raw;
    repeats = new LongArrayList(raw.length / 8);
    // The fixed codes take at most nine bits for a byte, and others are used only if they do
    // better.
    packed = new byte[raw.length + raw.length / 8 + 4 * Long.BYTES];
  }

  static byte[] compress(byte[] raw) {
    return compress(raw, true);
  }

  /** Unless it is the last, other blocks may follow it from the next byte on. */
  static byte[] compress(byte[] raw, boolean isLast) {
    QuickDeflate block = new QuickDeflate(raw);
    block.findRepeats();
    block.put(isLast ? 1 : 0, 1);
    block.write();
    if (!isLast) {
      // An empty stored block, whose length begins at a byte.
      block.put(0, 3);
      block.put(0, -block.pendingBits & 7);
      block.put(0xffff0000L, Integer.SIZE);
    }
    return Arrays.copyOf(block.packed, block.packedBytes + Math.ceilDiv(block.pendingBits, 8));
  }

  private void findRepeats() {
    byte[] bytes = raw;
    int[] counts = symbolCounts;
    int hashBits = Math.clamp(bitsOf(bytes.length), 1, MOST_HASH_BITS);
    // Only a place's low half is kept, which names some earlier place all the same.
    char[] lastSeen = new char[1 << hashBits];
    int at = 0;
    while (at <= bytes.length - LEAST_REPEAT) {
      int word = (int) INT.get(bytes, at);
      int hash = (word * 0x9e3779b1) >>> (Integer.SIZE - hashBits);
      int distance = (at - lastSeen[hash]) & (WINDOW_BYTES - 1);
      lastSeen[hash] = (char) at;
      if ((int) INT.get(bytes, at - distance) == word && distance > 0) {
        at += addRepeat(at, distance);
      } else {
        counts[word & 0xff]++;
        at++;
      }
    }
    while (at < bytes.length) {
      counts[bytes[at++] & 0xff]++;
    }
  }

  /** Gives its length. */
  private int addRepeat(int at, int distance) {
    int most = Math.min(MOST_REPEAT, raw.length - at);
    int length = LEAST_REPEAT;
    for (int equal = Long.BYTES; equal == Long.BYTES && length + Long.BYTES <= most; ) {
      long own = (long) LONG.get(raw, at + length);
      equal = Long.numberOfTrailingZeros(own ^ (long) LONG.get(raw, at + length - distance)) / 8;
      length += equal;
    }
    repeats.add((long) at << Integer.SIZE | (long) length << Character.SIZE | distance);
    symbolCounts[END_OF_BLOCK + 1 + symbolOf(length - 3, LENGTH_BITS)]++;
    distanceCounts[symbolOf(distance - 1, DISTANCE_BITS)]++;
    return length;
  }

  private void write() {
    // Readers refuse a code with fewer than two symbols.
    symbolCounts[0]++;
    symbolCounts[END_OF_BLOCK]++;
    distanceCounts[0]++;
    distanceCounts[1]++;
    long fixedBits = FIXED_SYMBOLS.bits(symbolCounts) + FIXED_DISTANCES.bits(distanceCounts);
    // In a short block, codes of its own cannot save what it takes to describe them.
    if (fixedBits > 4 * DESCRIPTION_BITS) {
      HuffmanCode symbols = HuffmanCode.fitting(symbolCounts);
      HuffmanCode distances = HuffmanCode.fitting(distanceCounts);
      if (DESCRIPTION_BITS + symbols.bits(symbolCounts) + distances.bits(distanceCounts)
          < fixedBits) {
        put(0b10, 2); // with its own codes
        describe(symbols, distances);
        write(symbols, distances);
        return;
      }
    }
    put(0b01, 2); // with the fixed codes
    write(FIXED_SYMBOLS, FIXED_DISTANCES);
  }

  private void write(HuffmanCode symbols, HuffmanCode distances) {
    int at = 0;
    for (int next = 0; next < repeats.size(); next++) {
      long repeat = repeats.getLong(next);
      int start = (int) (repeat >>> Integer.SIZE);
      int length = (int) repeat >>> Character.SIZE;
      putLiterals(symbols, at, start);
      putNumber(symbols, END_OF_BLOCK + 1, length - 3, LENGTH_BITS);
      putNumber(distances, 0, (char) repeat - 1, DISTANCE_BITS);
      at = start + length;
    }
    putLiterals(symbols, at, raw.length);
    put(symbols.words[END_OF_BLOCK], symbols.lengths[END_OF_BLOCK]);
  }

  private void describe(HuffmanCode... codes) {
    put(SYMBOLS - 257, 5);
    put(DISTANCE_SYMBOLS - 1, 5);
    put(19 - 4, 4);
    put(0, 3 * 3); // the three symbols for runs are not used
    for (int length : LENGTH_CODE.lengths) {
      put(length, 3);
    }
    for (HuffmanCode code : codes) {
      for (int length : code.lengths) {
        put(LENGTH_CODE.words[length], LENGTH_CODE.lengths[length]);
      }
    }
  }

  private void putLiterals(HuffmanCode code, int from, int to) {
    int[] words = code.words;
    int[] lengths = code.lengths;
    int at = from;
    // Three at a time, since each put waits for the last.
    while (at < to - 2) {
      int first = raw[at++] & 0xff;
      int second = raw[at++] & 0xff;
      int third = raw[at++] & 0xff;
      long later = (long) words[third] << lengths[second] | words[second];
      put(
          later << lengths[first] | words[first],
          lengths[first] + lengths[second] + lengths[third]);
    }
    while (at < to) {
      int literal = raw[at++] & 0xff;
      put(words[literal], lengths[literal]);
    }
  }

  /** A symbol for the number's top bits, and then the others as they are. */
  private void putNumber(HuffmanCode code, int firstSymbol, int number, int topBits) {
    int symbol = firstSymbol + symbolOf(number, topBits);
    int lowBits = lowBitsOf(number, topBits);
    long low = number & ((1L << lowBits) - 1);
    put(low << code.lengths[symbol] | code.words[symbol], code.lengths[symbol] + lowBits);
  }

  /** Takes up to 56 bits. It writes a whole word, whose excess the next call overwrites. */
  private void put(long bits, int count) {
    long all = pending | bits << pendingBits;
    int allBits = pendingBits + count;
    LONG.set(packed, packedBytes, all);
    packedBytes += allBits >>> 3;
    pending = all >>> (allBits & ~7);
    pendingBits = allBits & 7;
  }

  private static int symbolOf(int number, int topBits) {
    int lowBits = lowBitsOf(number, topBits);
    return (lowBits << (topBits - 1)) + (number >>> lowBits);
  }

  private static int lowBitsOf(int number, int topBits) {
    return bitsOf(number >>> topBits);
  }

  private static int bitsOf(int number) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(number);
  }

  private static HuffmanCode code(int symbols, IntUnaryOperator length) {
    return new HuffmanCode(IntStream.range(0, symbols).map(length).toArray());
  }
}
