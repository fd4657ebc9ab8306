package skytile.serve.topics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import skytile.exposure.ContentHash;
import skytile.save.ledger.Notices;
import skytile.serve.api.DeclarationKind;

/** A group of subscribers, as the ledger keeps it under its name. All of it is public. */
record DeclaredGroup(Secret secret, Limits limits) {
  static final DeclarationKind<DeclaredGroup> KIND =
      new DeclarationKind<>(Notices.GROUP, DeclaredGroup.class);

  static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9_-]{0,63}");

  /**
   * What it may take.
   *
   * @param streams on each node. A Kafka connection that fetches is one
   * @param mibPerSecond of alerts, from each node
   */
  record Limits(int streams, int topics, Optional<Double> mibPerSecond) {
    static final Limits USUAL = new Limits(256, 16, Optional.empty());
  }

  /**
   * What checks a token, in Base64. A token is the group's name, a dot and 256 random bits, so no
   * hash of it can be searched.
   *
   * @param scram by the mechanism's name, the stored key and then the server's key
   */
  record Secret(String sha256, Map<String, List<String>> scram) {
    /** The fewest that clients accept. */
    private static final int ITERATIONS = 4096;

    static Secret of(String token) {
      String hash = hashOf(token);
      Map<String, List<String>> scram = new TreeMap<>();
      for (ScramMechanism mechanism : ScramMechanism.values()) {
        try {
          ScramFormatter hashes = new ScramFormatter(mechanism);
          byte[] salted = hashes.saltedPassword(token, bytes(hash), ITERATIONS);
          scram.put(
              mechanism.mechanismName(),
              List.of(
                  text(hashes.storedKey(hashes.clientKey(salted))),
                  text(hashes.serverKey(salted))));
        } catch (GeneralSecurityException e) {
          throw new IllegalStateException(e);
        }
      }
      return new Secret(hash, scram);
    }

    boolean isOf(String token) {
      return sha256.equals(hashOf(token));
    }

    /** The token's hash serves as the salt. */
    Optional<ScramCredential> credential(ScramMechanism mechanism) {
      return Optional.ofNullable(scram.get(mechanism.mechanismName()))
          .map(
              keys ->
                  new ScramCredential(
                      bytes(sha256), bytes(keys.getFirst()), bytes(keys.getLast()), ITERATIONS));
    }

    private static String hashOf(String token) {
      return text(ContentHash.sha256().digest(token.getBytes(UTF_8)));
    }

    private static String text(byte[] bytes) {
      return Base64.getEncoder().encodeToString(bytes);
    }

    private static byte[] bytes(String text) {
      return Base64.getDecoder().decode(text);
    }
  }
}
