package skytile.buffer;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import skytile.limit.MemoryShare;
import skytile.world.Invariants;

/**
 * A piece of memory outside the heap. One thread fills it, and any may then read it. Its last
 * release gives it back for reuse, and one that is never released is left to the collector.
 */
public final class Slab {
  /** Bounds what one alert keeps alive while a connection waits to send it. */
  static final int USUAL_BYTES = 1 << 20;

  private static final Consumer<ByteBuffer> SPARE = SpareSlabs.OF_PROCESS::keep;

  private final ByteBuffer memory;
  private final Consumer<ByteBuffer> giveBack;
  private final AtomicInteger references = new AtomicInteger(1);
  private final AtomicInteger queued = new AtomicInteger();

  Slab(ByteBuffer memory, Consumer<ByteBuffer> giveBack) {
    this.memory = memory;
    this.giveBack = giveBack;
  }

  /** One of at least this many bytes, which hold anything. */
  public static Slab of(int bytes) {
    return new Slab(SpareSlabs.OF_PROCESS.take(bytes), SPARE);
  }

  /** Takes spare memory from the system now, so that no exposure waits for that. */
  public static void claim(long bytes) {
    Stream.generate(() -> of(USUAL_BYTES))
        .limit(bytes / USUAL_BYTES)
        .toList()
        .forEach(Slab::release);
  }

  /** How much caches must give up, since the slabs in use leave connections too little; or 0. */
  public static long excessBytes() {
    return SpareSlabs.OF_PROCESS.usedBeyond(MemoryShare.mostSlabBytes(MemoryShare.PROCESS_MIB));
  }

  public int capacity() {
    return memory.capacity();
  }

  /** Whether it is one of some {@link Pages}, which count it for as long as anybody holds it. */
  boolean isPage() {
    return !giveBack.equals(SPARE);
  }

  /** A little-endian window on it, valid until it is released. */
  public ByteBuffer view(int from, int length) {
    return memory.slice(from, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Appends a range to a buffer. */
  public void copy(int from, int length, ByteBuffer out) {
    out.put(out.position(), memory, from, length).position(out.position() + length);
  }

  /** Copies in what remains in a buffer, whose position stays. */
  void put(int at, ByteBuffer bytes) {
    memory.put(at, bytes, bytes.position(), bytes.remaining());
  }

  public Slab retain() {
    Invariants.check(references.getAndIncrement() > 0, "only a slab that is held is retained");
    return this;
  }

  /** Retains it unless its last release has come. */
  public boolean tryRetain() {
    return references.getAndUpdate(held -> held > 0 ? held + 1 : held) > 0;
  }

  /** Notes a block that waits to be sent from it, and says whether that is the only one. */
  public boolean enqueue() {
    return queued.getAndIncrement() == 0;
  }

  /** Undoes that, and says whether none is left. */
  public boolean dequeue() {
    return queued.decrementAndGet() == 0;
  }

  public void release() {
    int left = references.decrementAndGet();
    Invariants.check(left >= 0, "a slab is released once for each hold");
    if (left == 0) {
      giveBack.accept(memory);
    }
  }
}
