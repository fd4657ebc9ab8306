package skytile.exposure;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import skytile.wire.Checksum;
import skytile.world.BadInput;

/**
 * Names a saved exposure and all that its alerts depend on. It is a function of the exposure's row,
 * so every node, leader and restored cluster gives the same text, which senders keep for ever.
 *
 * @param past as in {@link Premises}
 * @param riders the {@link RiderLabels} of those that took effect with it
 * @param hasChecksum as in {@link Premises}
 * @param mayReplace as in {@link ExposureRecord}. Only a receipt with a checksum tells it
 * @param key to the riders of its bundle. It only helps to find them, and release 5.0 knows none
 */
public record UploadReceipt(
    long exposureId,
    int recipe,
    ContentHash content,
    HistoryDigest past,
    List<String> riders,
    boolean hasChecksum,
    boolean mayReplace,
    Optional<SubsetKey> key) {
  private static final String MAY_REPLACE = ".replacing";
  private static final Pattern TEXT =
      Pattern.compile(
          "r(?<recipe>[1-9]\\d{0,3})(?<checksum>-[0-9a-f]{8})?\\.(?<id>[1-9]\\d{0,10})"
              + "\\.(?<content>[0-9a-f]{32})\\.(?<past>[0-9a-f]{32})(?<mark>\\.replacing)?"
              + "(?:\\.key~(?<key>"
              + SubsetKey.TEXT
              + "))?(?<riders>.*)");

  /** As release 4.0 gave it. */
  public UploadReceipt(
      long exposureId, int recipe, ContentHash content, HistoryDigest past, List<String> riders) {
    this(exposureId, recipe, content, past, riders, false, false);
  }

  public UploadReceipt(
      long exposureId,
      int recipe,
      ContentHash content,
      HistoryDigest past,
      List<String> riders,
      boolean hasChecksum,
      boolean mayReplace) {
    this(exposureId, recipe, content, past, riders, hasChecksum, mayReplace, Optional.empty());
  }

  /** The receipt of this exposure with its key, if it has a bundle. */
  public UploadReceipt keyedFor(ExposureRecord saved) {
    List<Rider> bundled = saved.riders().subList(0, RiderLabels.surplus(saved.riders()));
    Optional<SubsetKey> own = Optional.of(bundled).filter(it -> !it.isEmpty()).map(SubsetKey::of);
    return new UploadReceipt(
        exposureId, recipe, content, past, riders, hasChecksum, mayReplace, own);
  }

  public static UploadReceipt of(ExposureRecord saved, HistoryDigest past) {
    boolean hasChecksum = saved.premises().filter(Premises::hasChecksum).isPresent();
    return new UploadReceipt(
        saved.id(),
        saved.recipe(),
        saved.hash(),
        past,
        RiderLabels.of(saved.riders()),
        hasChecksum,
        hasChecksum && saved.mayReplace());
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
    List<String> rest = List.of(parts.group("riders").split("\\.", -1));
    List<String> riders = rest.subList(1, rest.size());
    BadInput.require(
        rest.getFirst().isEmpty()
            && riders.stream().filter(UploadReceipt::isLabel).distinct().count() == riders.size(),
        refusal);
    String content = parts.group("content");
    UploadReceipt receipt =
        new UploadReceipt(
            Long.parseLong(parts.group("id")),
            Integer.parseInt(parts.group("recipe")),
            new ContentHash(
                HexFormat.fromHexDigitsToLong(content, 0, 16),
                HexFormat.fromHexDigitsToLong(content, 16, 32)),
            HistoryDigest.parse(parts.group("past")),
            riders,
            parts.group("checksum") != null,
            parts.group("mark") != null,
            Optional.ofNullable(parts.group("key")).map(SubsetKey::new));
    BadInput.require(receipt.toString().equals(text), refusal);
    return receipt;
  }

  private static boolean isLabel(String text) {
    return Rider.LABEL.matcher(text).matches() || RiderLabels.Bundle.in(text).isPresent();
  }

  /** Whether both name the same alerts, though their texts may differ. */
  public boolean agreesWith(UploadReceipt other) {
    return bare().equals(other.bare());
  }

  /**
   * False if its exposure was surely not saved straight after that one. A receipt before recipe 3,
   * or with a bundle, does not tell the past that follows it.
   */
  public boolean mayFollow(UploadReceipt before) {
    return before.recipe < 3
        || before.riders.stream().anyMatch(it -> RiderLabels.Bundle.in(it).isPresent())
        || before.past.thenUndecided(before).equals(past);
  }

  private UploadReceipt bare() {
    return new UploadReceipt(exposureId, recipe, content, past, riders);
  }

  /** Whether it is the receipt of this exposure, which has no premises. */
  public boolean names(DecidedExposure decided) {
    return agreesWith(of(decided.exposure(), past))
        && past.then(decided.exposure()).equals(decided.digest());
  }

  @Override
  public String toString() {
    HexFormat hex = HexFormat.of();
    String tail =
        (mayReplace ? MAY_REPLACE : "")
            + key.map(it -> ".key~" + it.text()).orElse("")
            + riders.stream().map(label -> "." + label).collect(Collectors.joining());
    // It covers what would pass with another value. The rest is held against the upload's own.
    byte[] chosen = (recipe + tail).getBytes(StandardCharsets.US_ASCII);
    return "r%s%s.%s.%s%s.%s%s"
        .formatted(
            recipe,
            hasChecksum ? "-" + hex.toHexDigits(Checksum.of(chosen, 0, chosen.length)) : "",
            exposureId,
            hex.toHexDigits(content.high()),
            hex.toHexDigits(content.low()),
            past,
            tail);
  }
}
