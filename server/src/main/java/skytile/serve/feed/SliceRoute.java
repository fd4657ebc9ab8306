package skytile.serve.feed;

import static skytile.publish.feed.SliceRange.SLICES;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import skytile.exposure.Ids;
import skytile.publish.feed.Feed;
import skytile.publish.feed.SliceRange;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.wire.Envelope;

/** How a {@link SliceRange} and its answer look in HTTP. A stock cache may keep a 200. */
final class SliceRoute {
  static final String PATH = "/slices";
  static final String[] PARAMETERS = {"after", "of", "from", "to", "tag"};

  static final int NOT_YET = 204;
  static final int GONE = 410;

  /** The file's head, as an envelope in Base64. */
  static final String FILE = "Skytile-File";

  static final String GONE_THROUGH = "Skytile-Gone-Through";

  /** Long enough for a mirror that restarts. A stale copy only costs a round trip. */
  private static final String CACHING = "public, max-age=600";

  /** All that a slow reader holds of a sender's memory. */
  private static final int PIECE_BYTES = 64 << 10;

  private SliceRoute() {}

  static String target(SliceRange range) {
    return "%s?after=%s&of=%s&from=%s&to=%s%s"
        .formatted(
            PATH,
            range.after(),
            range.kind().name().toLowerCase(Locale.ROOT),
            range.from(),
            range.to(),
            range.tag().isEmpty() ? "" : "&tag=" + range.tag());
  }

  static SliceRange wanted(Call call) {
    Query query = call.query();
    return new SliceRange(
        query.whole("after", 0, Ids.MAX_EXPOSURE).orElseThrow(() -> Query.missing("after")),
        SliceRange.Kind.valueOf(
            query
                .oneOf("of", "rows", "decision")
                .orElseThrow(() -> Query.missing("of"))
                .toUpperCase(Locale.ROOT)),
        query.whole("from", 0, SLICES - 1).orElse(0L).intValue(),
        query.whole("to", 1, SLICES).map(Long::intValue).orElse(SLICES),
        "");
  }

  static Response response(SliceRange wanted, Feed.Answer answer) {
    return switch (answer) {
      case Feed.Answer.NotYet _ ->
          new Response.Whole(NOT_YET, FeedRoutes.MEDIA_TYPE, Map.of(), new byte[0]);
      case Feed.Answer.Gone(long through) ->
          throw new HttpError(
              GONE,
              "the files up to exposure " + through + " are not kept here",
              Map.of(GONE_THROUGH, Long.toString(through)));
      case Feed.Answer.Found found -> {
        int start = SliceRange.offset(wanted.from(), found.head().bytes());
        int length = SliceRange.offset(wanted.to(), found.head().bytes()) - start;
        String head = Base64.getEncoder().encodeToString(Envelope.encode(found.head()));
        // A decision of recipe 1 has no hash, by which a mirror could tell a stale copy.
        boolean isCheckable =
            wanted.kind() == SliceRange.Kind.ROWS || found.head().exposure().decision().isPresent();
        yield new Response.Pieces(
            FeedRoutes.MEDIA_TYPE,
            Map.of(FILE, head, "Cache-Control", isCheckable ? CACHING : "no-store"),
            length,
            at ->
                found
                    .file()
                    .get()
                    .thenApply(
                        file ->
                            ByteBuffer.wrap(file, start + at, Math.min(PIECE_BYTES, length - at))));
      }
    };
  }
}
