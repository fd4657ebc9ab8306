package skytile.filter;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Files the slots of checks by their {@link Keys}. One thread at a time adds, while any may read.
 * Nothing is ever taken out, so many sieves share a table, and it may name slots in vain.
 *
 * <p>A link is a hash, marks, a slot and the place of the next link, or 0. It is written before its
 * bucket names it, and after that it only gains marks. A bucket's low half is its newest link. Its
 * high half has a bit for each hash in the chain, which spares most rows the links' memory.
 */
final class KeyTable {
  private static final int MARKS = 1;
  private static final int SLOT = 2;
  private static final int NEXT = 3;
  private static final int STRIDE = 4;

  /** Takes a slot, and a run of rows whose key it has. */
  interface Finder {
    void found(int slot, int fromRow, int toRow);
  }

  private final AtomicLongArray buckets;
  private final int[] links;
  private int size;

  KeyTable(int capacity) {
    buckets = new AtomicLongArray(Math.ceilDiv(capacity, 2));
    links = new int[Math.multiplyExact(STRIDE, capacity + 1)];
  }

  int capacity() {
    return links.length / STRIDE - 1;
  }

  int room() {
    return capacity() - size;
  }

  /** A slot has one link for a hash, so a subscriber who keeps coming back lengthens no chain. */
  void add(Keys keys, int slot) {
    for (long key : keys.keys()) {
      int hash = Keys.hashOf(key);
      int link = chain(hash);
      while (link != 0 && (links[link] != hash || links[link + SLOT] != slot)) {
        link = links[link + NEXT];
      }
      if (link == 0) {
        long old = buckets.getPlain(bucket(hash));
        link = STRIDE * ++size;
        links[link] = hash;
        links[link + SLOT] = slot;
        links[link + NEXT] = (int) old;
        buckets.setRelease(bucket(hash), (old - (int) old + link) | (1L << bit(hash)));
      }
      links[link + MARKS] |= Keys.marksOf(key);
    }
  }

  /**
   * Looks up each row's key, and says how many links it has followed. It stops soon after they are
   * too many. A run of equal keys counts as one, so wide cones cost little.
   */
  long find(long[] keys, long mostLinks, Finder finder) {
    // In a loop of their own, the reads of many buckets wait for memory together.
    int[] chains = new int[keys.length];
    for (int row = 0; row < keys.length; row++) {
      chains[row] = chain(Keys.hashOf(keys[row]));
    }
    long followed = 0;
    for (int from = 0, to = 0; from < keys.length && followed <= mostLinks; from = to) {
      long key = keys[from];
      while (to < keys.length && keys[to] == key) {
        to++;
      }
      for (int link = chains[from]; link != 0; link = links[link + NEXT]) {
        followed++;
        if (links[link] == Keys.hashOf(key) && (Keys.marksOf(key) & ~links[link + MARKS]) == 0) {
          finder.found(links[link + SLOT], from, to);
        }
      }
    }
    return followed;
  }

  /** The first link of the chain that may have this hash, or 0. */
  private int chain(int hash) {
    long bucket = buckets.getAcquire(bucket(hash));
    return (int) (bucket & -((bucket >>> bit(hash)) & 1));
  }

  private static int bit(int hash) {
    return Integer.SIZE + (hash & (Integer.SIZE - 1));
  }

  private int bucket(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * buckets.length()) >>> Integer.SIZE);
  }
}
