package skytile.publish.send;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Bytes in pages of a {@link PagePool}. One thread appends them. Any may then read them, until the
 * owner releases them.
 */
final class Pages {
  static final byte[] ZERO = {0};

  private final PagePool pool;
  private final int pageBytes;
  private final List<ByteBuf> pages = new ArrayList<>();
  private final List<ByteBuffer> views = new ArrayList<>();
  private int length;

  Pages(PagePool pool) {
    this.pool = pool;
    pageBytes = pool.pageBytes();
  }

  int length() {
    return length;
  }

  /** The memory that they take. */
  long capacity() {
    return (long) pages.size() * pageBytes;
  }

  void append(byte[] bytes) {
    append(bytes, 0, bytes.length);
  }

  void append(byte[] bytes, int from, int to) {
    for (int at = from, count; at < to; at += count, length += count) {
      count = Math.min(to - at, restOfPage(length));
      lastPage().put(length % pageBytes, bytes, at, count);
    }
  }

  void append(Pages source, int from, int to) {
    for (int at = from, count; at < to; at += count, length += count) {
      count = Math.min(to - at, Math.min(restOfPage(length), restOfPage(at)));
      lastPage().put(length % pageBytes, source.views.get(at / pageBytes), at % pageBytes, count);
    }
  }

  void copy(int from, int to, ByteBuffer out) {
    for (int at = from, count; at < to; at += count) {
      count = Math.min(to - at, restOfPage(at));
      out.put(out.position(), views.get(at / pageBytes), at % pageBytes, count)
          .position(out.position() + count);
    }
  }

  /** Hands over uncopied slices, each of which keeps its page alive until it is released. */
  void lend(int from, int to, Consumer<ByteBuf> borrower) {
    for (int at = from, count; at < to; at += count) {
      count = Math.min(to - at, restOfPage(at));
      borrower.accept(pages.get(at / pageBytes).retainedSlice(at % pageBytes, count));
    }
  }

  void release() {
    pages.forEach(ByteBuf::release);
    pages.clear();
    views.clear();
    length = 0;
  }

  private int restOfPage(int at) {
    return pageBytes - at % pageBytes;
  }

  private ByteBuffer lastPage() {
    if (length == capacity()) {
      pages.add(pool.take());
      views.add(pages.getLast().nioBuffer(0, pageBytes));
    }
    return views.getLast();
  }
}
