package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import skytile.catalog.CatalogLabel;
import skytile.serve.http.HttpError;
import skytile.wire.Checksum;

/**
 * Names the tables that a stream's filter reads, since a removed catalogue's name may go to another
 * table. It ends the stream's digests, which subscribers hand back without looking into them.
 *
 * @param names a hash of the catalogues' names. A position may be used with another filter
 * @param tables a hash of their hashes
 */
record CatalogPin(String names, String tables) {
  private static final int DIGITS = 8;
  private static final String ENDING = "\\.\\p{XDigit}{" + 2 * DIGITS + "}$";

  static CatalogPin of(List<CatalogLabel> read) {
    return new CatalogPin(
        hash(read, it -> CatalogLabel.keyOf(it.name())),
        hash(read, it -> CatalogLabel.keyOf(it.name()) + "=" + it.hash()));
  }

  private static String hash(List<CatalogLabel> read, Function<CatalogLabel, String> words) {
    byte[] all = read.stream().map(words).sorted().collect(Collectors.joining(",")).getBytes(UTF_8);
    return HexFormat.of().toHexDigits(Checksum.of(all, 0, all.length));
  }

  /** The part of a digest that names the survey's history. */
  static String without(String digest) {
    return digest.replaceFirst(ENDING, "");
  }

  /**
   * What the digests of a stream that reads these catalogues end with. It is a 409 if the digest
   * that the stream resumes with was given for other tables of the same names.
   *
   * @param isUnderstood whether all nodes take a digest that has a pin. A stream may outlast an
   *     upgrade
   */
  static Supplier<String> ending(
      List<CatalogLabel> read, Optional<String> resumed, BooleanSupplier isUnderstood) {
    CatalogPin now = of(read);
    Optional<CatalogPin> before = resumed.flatMap(CatalogPin::in);
    if (before.filter(it -> it.names.equals(now.names) && !it.equals(now)).isPresent()) {
      throw new HttpError(
          409,
          ("the position was read with another table under the name of the catalog %s. To read on"
                  + " with today's table, give the same start without the digest")
              .formatted(
                  read.stream().map(CatalogLabel::name).collect(Collectors.joining(" or "))));
    }
    if (read.isEmpty()) {
      return () -> "";
    }
    String pin = "." + now.names + now.tables;
    return () -> before.isPresent() || isUnderstood.getAsBoolean() ? pin : "";
  }

  private static Optional<CatalogPin> in(String digest) {
    return Optional.of(digest.substring(without(digest).length()))
        .filter(it -> !it.isEmpty())
        .map(it -> new CatalogPin(it.substring(1, 1 + DIGITS), it.substring(1 + DIGITS)));
  }
}
