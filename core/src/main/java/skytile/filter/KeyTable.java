package skytile.filter;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Files the slots of checks by their {@link Keys}. One thread at a time adds, while any may read.
 * Nothing is ever taken out, so many sieves share a table, and it may name slots in vain.
 *
 * <p>Each bucket is a chain of links, newest first. A link is a hash, a slot and the place of the
 * next link, or 0. It is written before its bucket names it, and never again.
 */
final class KeyTable {
  private static final int SLOT = 1;
  private static final int NEXT = 2;
  private static final int STRIDE = 3;

  private final AtomicIntegerArray buckets;
  private final int[] links;
  private int size;

  KeyTable(int capacity) {
    buckets = new AtomicIntegerArray(capacity);
    links = new int[Math.multiplyExact(STRIDE, capacity + 1)];
  }

  int capacity() {
    return buckets.length();
  }

  int room() {
    return capacity() - size;
  }

  /** A pair is filed once, so a subscriber who keeps coming back lengthens no chain. */
  void add(int[] hashes, int slot) {
    for (int hash : hashes) {
      int link = first(hash);
      while (link != 0 && slot(link) != slot) {
        link = next(link);
      }
      if (link == 0) {
        link = STRIDE * ++size;
        links[link] = hash;
        links[link + SLOT] = slot;
        links[link + NEXT] = buckets.getPlain(bucket(hash));
        buckets.setRelease(bucket(hash), link);
      }
    }
  }

  /** A link with this hash, or 0. */
  int first(int hash) {
    return seek(buckets.getAcquire(bucket(hash)), hash);
  }

  /** The next with the same hash, or 0. */
  int next(int link) {
    return seek(links[link + NEXT], links[link]);
  }

  int slot(int link) {
    return links[link + SLOT];
  }

  private int seek(int from, int hash) {
    int link = from;
    while (link != 0 && links[link] != hash) {
      link = links[link + NEXT];
    }
    return link;
  }

  private int bucket(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * buckets.length()) >>> Integer.SIZE);
  }
}
