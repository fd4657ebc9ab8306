package skytile.serve.api;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import skytile.wire.Checksum;
import skytile.world.BadInput;

/**
 * Where an answer goes on. It holds all that any node or mirror needs for that, and its text is
 * sealed with the question's.
 *
 * @param rank the place in the answer's order
 */
record NextPage(FixedExposure asOf, long[] rank) {
  private static final int HEAD_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final String MISTAKE =
      "next is not what a page of this query gave. Keep its other parameters, and any watchlist or"
          + " region, as they were. If it came from another release, start again";

  static NextPage parse(String text, String question) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      throw new BadInput(MISTAKE);
    }
    ByteBuffer in = ByteBuffer.wrap(bytes);
    BadInput.require(
        bytes.length >= HEAD_BYTES + Long.BYTES && in.getInt() == seal(bytes, question), MISTAKE);
    var asOf = new FixedExposure(in.getLong(), in.getLong());
    NextPage next = new NextPage(asOf, new long[in.remaining() / Long.BYTES]);
    in.asLongBuffer().get(next.rank);
    return next;
  }

  /** The same for an answer whose ranks all have so many numbers. */
  static NextPage parse(String text, String question, int rankLength) {
    NextPage next = parse(text, question);
    BadInput.require(next.rank.length == rankLength, MISTAKE);
    return next;
  }

  String text(String question) {
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + Long.BYTES * rank.length);
    out.putInt(0).putLong(asOf.id()).putLong(asOf.history());
    Arrays.stream(rank).forEach(out::putLong);
    out.putInt(0, seal(out.array(), question));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.array());
  }

  private static int seal(byte[] bytes, String question) {
    return Checksum.of(bytes, Integer.BYTES, bytes.length - Integer.BYTES) ^ question.hashCode();
  }
}
