package skytile.serve.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import skytile.world.BadInput;
import skytile.world.BulkInput;

/** Refuses a multipart body with text on a boundary's line, which the parser would pass over. */
final class BoundaryLines extends BulkInput {
  private static final int OTHER_LINE = -1;

  private final InputStream body;
  private final byte[] boundary;

  /** How far into its line the next byte is, if that line begins as a boundary does. */
  private long column;

  BoundaryLines(InputStream body, String boundary) {
    this.body = body;
    this.boundary = ("--" + boundary).getBytes(ISO_8859_1);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = body.read(into, offset, length);
    for (int at = offset; at < offset + count; at++) {
      if (into[at] == '\n') {
        column = 0;
      } else if (column != OTHER_LINE) {
        column = mayBeABoundary(into[at]) ? column + 1 : OTHER_LINE;
      }
    }
    return count;
  }

  private boolean mayBeABoundary(byte next) {
    if (column < boundary.length) {
      return next == boundary[(int) column];
    }
    boolean isAllowed = next == '-' || next == ' ' || next == '\t' || next == '\r';
    // Any other byte just after it makes a longer word, which the parser keeps as content.
    BadInput.require(
        isAllowed || column == boundary.length,
        "the body has text on the line of a boundary; end that line after the boundary");
    return isAllowed;
  }
}
