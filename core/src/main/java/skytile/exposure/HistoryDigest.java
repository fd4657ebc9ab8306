package skytile.exposure;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import skytile.world.BadInput;

/**
 * Names a survey's history up to a decided exposure. Decisions and alerts are functions of what it
 * chains, so two copies with the same digest give the same alerts. It names no cluster, and so
 * holds for a restored backup too.
 *
 * <p>Each link is the first 128 bits of a SHA-256, over big-endian fields. The first link hashes
 * the match radius in arcsec, as a double. Each exposure's link hashes the link before it (16
 * bytes), the exposure's id (8), its content hash (16) and its recipe (4), and from recipe 2 on its
 * {@link DecisionHash} (16). Each of its {@link Rider}s adds its label in ASCII, and a zero byte.
 */
public record HistoryDigest(long high, long low) {
  /** The digest of a survey that has no exposure yet. */
  public static HistoryDigest origin(double matchRadiusArcsec) {
    return link(ByteBuffer.allocate(Double.BYTES).putDouble(matchRadiusArcsec));
  }

  /** Reads the 32 hexadecimal digits that {@link #toString} gives. */
  public static HistoryDigest parse(String text) {
    if (!text.matches("\\p{XDigit}{32}")) {
      throw new BadInput("a digest is 32 hexadecimal digits, not '" + text + "'");
    }
    return new HistoryDigest(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
  }

  /** The digest once this exposure has been decided too. */
  public HistoryDigest then(ExposureRecord next) {
    return then(next, next.decision());
  }

  /** The same link without the decision, for the chain of {@link Premises#past}. */
  HistoryDigest thenUndecided(ExposureRecord next) {
    return then(next, Optional.empty());
  }

  /** The same from a receipt, if that spells out all its riders. */
  HistoryDigest thenUndecided(UploadReceipt next) {
    return then(next.exposureId(), next.content(), next.recipe(), next.riders(), Optional.empty());
  }

  private HistoryDigest then(ExposureRecord next, Optional<DecisionHash> decision) {
    List<String> labels = next.riders().stream().map(Rider::label).toList();
    return then(next.id(), next.hash(), next.recipe(), labels, decision);
  }

  private HistoryDigest then(
      long id, ContentHash hash, int recipe, List<String> labels, Optional<DecisionHash> decision) {
    byte[] riders = labels.stream().map(it -> it + '\0').collect(joining()).getBytes(US_ASCII);
    ByteBuffer fields =
        ByteBuffer.allocate(7 * Long.BYTES + Integer.BYTES + riders.length)
            .putLong(high)
            .putLong(low)
            .putLong(id)
            .putLong(hash.high())
            .putLong(hash.low())
            .putInt(recipe);
    decision.ifPresent(decided -> fields.putLong(decided.sum()).putLong(decided.shifts()));
    return link(fields.put(riders));
  }

  private static HistoryDigest link(ByteBuffer fields) {
    MessageDigest sha256 = ContentHash.sha256();
    sha256.update(fields.flip());
    ByteBuffer hash = ByteBuffer.wrap(sha256.digest());
    return new HistoryDigest(hash.getLong(), hash.getLong());
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
