package skytile.serve.api;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import skytile.publish.objects.Question;
import skytile.save.access.LedgerClient;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.wire.Checksum;
import skytile.world.BadInput;

/**
 * Where an answer about objects goes on. It holds all that any node or mirror needs for that.
 *
 * @param history the start of the digest at that exposure
 * @param rank that of the last object sent
 */
record NextPage(long asOf, long history, long[] rank) {
  private static final int OTHER_HISTORY = 409;
  private static final int HEAD_BYTES = Integer.BYTES + 2 * Long.BYTES;

  static NextPage after(long[] rank, long asOf, LedgerClient ledger) {
    return new NextPage(asOf, historyAt(asOf, ledger), rank);
  }

  static NextPage parse(String text, Question question) {
    String mistake =
        "next is not what a page of this query gave. Keep its other parameters as they were";
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      throw new BadInput(mistake);
    }
    ByteBuffer in = ByteBuffer.wrap(bytes);
    BadInput.require(bytes.length > HEAD_BYTES && in.getInt() == seal(bytes, question), mistake);
    NextPage next = new NextPage(in.getLong(), in.getLong(), new long[in.remaining() / Long.BYTES]);
    in.asLongBuffer().get(next.rank);
    return next;
  }

  String text(Question question) {
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + Long.BYTES * rank.length);
    out.putInt(0).putLong(asOf).putLong(history);
    Arrays.stream(rank).forEach(out::putLong);
    out.putInt(0, seal(out.array(), question));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.array());
  }

  void requireSameHistory(LedgerClient ledger) {
    if (historyAt(asOf, ledger) != history) {
      throw lost(asOf);
    }
  }

  private static long historyAt(long asOf, LedgerClient ledger) {
    return Call.await(ledger.digestAsOf(asOf)).orElseThrow(() -> lost(asOf)).high();
  }

  private static HttpError lost(long asOf) {
    return new HttpError(
        OTHER_HISTORY,
        "the earlier pages were as of an exposure %s that this survey does not have. Start again"
            .formatted(asOf));
  }

  private static int seal(byte[] bytes, Question question) {
    return Checksum.of(bytes, Integer.BYTES, bytes.length - Integer.BYTES)
        ^ question.toString().hashCode();
  }
}
