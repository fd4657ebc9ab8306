package skytile.exposure;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import skytile.world.BadInput;

/**
 * Names a saved exposure and all that its alerts depend on. It is a function of the history alone,
 * so every node, leader and restored cluster gives the same text, which senders keep for ever.
 *
 * @param past as in {@link Premises}
 * @param riders the labels of those that took effect with it. They are spelt out, so that a cluster
 *     that has lost one can say which
 */
public record UploadReceipt(
    long exposureId, int recipe, ContentHash content, HistoryDigest past, List<String> riders) {
  private static final Pattern TEXT =
      Pattern.compile("r([1-9]\\d{0,3})\\.([1-9]\\d{0,10})\\.([0-9a-f]{32})\\.([0-9a-f]{32})(.*)");

  public static UploadReceipt of(ExposureRecord saved, HistoryDigest past) {
    return new UploadReceipt(
        saved.id(),
        saved.recipe(),
        saved.hash(),
        past,
        saved.riders().stream().map(Rider::label).toList());
  }

  /** Empty for an exposure without premises, whose row does not tell its past. */
  public static Optional<UploadReceipt> of(ExposureRecord saved) {
    return saved.premises().map(own -> of(saved, own.past()));
  }

  /** The name is that of the parameter, for the refusal. */
  public static UploadReceipt parse(String name, String text) {
    String refusal = name + " is not the whole text of a receipt that an upload's answer gave";
    Matcher parts = TEXT.matcher(text);
    BadInput.require(parts.matches(), refusal);
    List<String> rest = List.of(parts.group(5).split("\\.", -1));
    List<String> riders = rest.subList(1, rest.size());
    BadInput.require(
        rest.getFirst().isEmpty()
            && riders.stream().filter(Rider.LABEL.asMatchPredicate()).distinct().count()
                == riders.size(),
        refusal);
    String content = parts.group(3);
    return new UploadReceipt(
        Long.parseLong(parts.group(2)),
        Integer.parseInt(parts.group(1)),
        new ContentHash(
            HexFormat.fromHexDigitsToLong(content, 0, 16),
            HexFormat.fromHexDigitsToLong(content, 16, 32)),
        HistoryDigest.parse(parts.group(4)),
        riders);
  }

  /** Whether it is the receipt of this exposure, which has no premises. */
  public boolean names(DecidedExposure decided) {
    return equals(of(decided.exposure(), past))
        && past.then(decided.exposure()).equals(decided.digest());
  }

  @Override
  public String toString() {
    HexFormat hex = HexFormat.of();
    return "r%s.%s.%s%s.%s"
            .formatted(
                recipe,
                exposureId,
                hex.toHexDigits(content.high()),
                hex.toHexDigits(content.low()),
                past)
        + riders.stream().map(label -> "." + label).collect(Collectors.joining());
  }
}
