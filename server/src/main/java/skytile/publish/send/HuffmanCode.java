package skytile.publish.send;

import java.util.Arrays;

/** A prefix code as deflate defines it by its lengths (RFC 1951, 3.2.2). Nobody changes it. */
final class HuffmanCode {
  private static final int MOST_BITS = 15;

  /** By symbol. One that is never used has 0. */
  final int[] lengths;

  /** By symbol, with the bit that is sent first in the lowest place. */
  final int[] words;

  HuffmanCode(int[] lengths) {
    this.lengths = lengths;
    int[] ofLength = new int[MOST_BITS + 1];
    for (int length : lengths) {
      ofLength[length]++;
    }
    int[] next = new int[MOST_BITS + 1];
    for (int length = 2; length <= MOST_BITS; length++) {
      next[length] = (next[length - 1] + ofLength[length - 1]) << 1;
    }
    words = new int[lengths.length];
    for (int symbol = 0; symbol < lengths.length; symbol++) {
      int length = lengths[symbol];
      words[symbol] = length == 0 ? 0 : Integer.reverse(next[length]++) >>> (Integer.SIZE - length);
    }
  }

  /** One that suits symbols which occur so often. At least two must occur. */
  static HuffmanCode fitting(int[] counts) {
    long[] rarestFirst = new long[counts.length];
    int used = 0;
    for (int symbol = 0; symbol < counts.length; symbol++) {
      if (counts[symbol] > 0) {
        rarestFirst[used++] = (long) counts[symbol] << Integer.SIZE | symbol;
      }
    }
    Arrays.sort(rarestFirst, 0, used);
    int[] depths = depths(rarestFirst, used, 1);
    // Taking the rare symbols for more common ones flattens the tree.
    for (long leastCount = 2; depths[0] > MOST_BITS; leastCount *= 2) {
      depths = depths(rarestFirst, used, leastCount);
    }
    int[] lengths = new int[counts.length];
    for (int leaf = 0; leaf < used; leaf++) {
      lengths[(int) rarestFirst[leaf]] = depths[leaf];
    }
    return new HuffmanCode(lengths);
  }

  /**
   * Joins the two lightest nodes until one is left. Joined nodes arise in order of weight, so the
   * lightest is the next leaf or the next of those. No leaf ends deeper than the first.
   */
  private static int[] depths(long[] rarestFirst, int leaves, long leastCount) {
    long[] weights = new long[2 * leaves - 1];
    for (int leaf = 0; leaf < leaves; leaf++) {
      weights[leaf] = Math.max(leastCount, rarestFirst[leaf] >>> Integer.SIZE);
    }
    int[] parents = new int[weights.length];
    for (int node = leaves, leaf = 0, joined = leaves; node < weights.length; node++) {
      for (int side = 0; side < 2; side++) {
        boolean isLeaf = leaf < leaves && (joined == node || weights[leaf] <= weights[joined]);
        int child = isLeaf ? leaf++ : joined++;
        parents[child] = node;
        weights[node] += weights[child];
      }
    }
    int[] depths = new int[weights.length];
    for (int node = weights.length - 2; node >= 0; node--) {
      depths[node] = depths[parents[node]] + 1;
    }
    return depths;
  }

  /** What symbols that occur so often take in all. */
  long bits(int[] counts) {
    long bits = 0;
    for (int symbol = 0; symbol < counts.length; symbol++) {
      bits += (long) counts[symbol] * lengths[symbol];
    }
    return bits;
  }
}
