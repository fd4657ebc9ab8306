package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;
import skytile.limit.GroupAllowance;
import skytile.world.BadInput;

/**
 * One connection's login, which is optional. It goes from anonymous to under way, and from there to
 * done or failed. A client that has begun is served nothing else until it is done, so a wrong
 * password never reads on anonymously with other offsets.
 */
final class SaslLogin {
  private static final String PLAIN = "PLAIN";
  private static final List<String> MECHANISMS = List.of(PLAIN, "SCRAM-SHA-256", "SCRAM-SHA-512");
  private static final int MAX_TOKEN_BYTES = 1024;

  private enum Stage {
    ANONYMOUS,
    UNDER_WAY,
    DONE,
    FAILED
  }

  private final KafkaLogins logins;
  private Stage stage = Stage.ANONYMOUS;
  private boolean hasBareTokens;
  private String mechanism = PLAIN;
  private Optional<GroupAllowance> group = Optional.empty();
  private @Nullable ScramChallenge scram;

  SaslLogin(KafkaLogins logins) {
    this.logins = logins;
  }

  /** Empty for a client that has not tried. It throws {@link BadInput} for one that is not done. */
  String name() {
    BadInput.require(stage == Stage.ANONYMOUS || stage == Stage.DONE, "the login is not done");
    BadInput.require(group.filter(GroupAllowance::isRevoked).isEmpty(), "the token is revoked");
    return group.map(GroupAllowance::name).orElse("");
  }

  /** Once the login is done. */
  Optional<GroupAllowance> group() {
    return group;
  }

  /** After the handshake's first version, tokens come and go with no header. */
  boolean awaitsBareToken() {
    return hasBareTokens && stage == Stage.UNDER_WAY;
  }

  SaslHandshakeResponseData begin(SaslHandshakeRequest request) {
    BadInput.require(stage == Stage.ANONYMOUS, "a connection has one login");
    mechanism = request.data().mechanism();
    hasBareTokens = request.version() == 0;
    boolean isKnown = MECHANISMS.contains(mechanism);
    stage = isKnown ? Stage.UNDER_WAY : Stage.FAILED;
    return new SaslHandshakeResponseData()
        .setMechanisms(MECHANISMS)
        .setErrorCode((isKnown ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM).code());
  }

  SaslAuthenticateResponseData answer(byte[] token) {
    BadInput.require(stage == Stage.UNDER_WAY, "no login is under way");
    BadInput.require(token.length <= MAX_TOKEN_BYTES, "a token of a login is too long");
    try {
      byte[] reply = mechanism.equals(PLAIN) ? checkPlain(token) : stepScram(token);
      return new SaslAuthenticateResponseData().setAuthBytes(reply);
    } catch (SaslException | GeneralSecurityException | IllegalArgumentException wrong) {
      stage = Stage.FAILED;
      return new SaslAuthenticateResponseData()
          .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
          .setErrorMessage("the name or the token is wrong");
    }
  }

  /** The fields are whom to act as, the name and the password. */
  private byte[] checkPlain(byte[] token) throws SaslException, GeneralSecurityException {
    List<String> fields = List.of(new String(token, UTF_8).split("\0", -1));
    if (fields.size() != 3 || !List.of("", fields.get(1)).contains(fields.get(0))) {
      throw new SaslException("not a login of PLAIN");
    }
    KafkaLogins.Login claimed =
        logins.find(fields.get(1), ScramMechanism.SCRAM_SHA_256).orElseThrow(SaslException::new);
    ScramCredential known = claimed.credential();
    ScramFormatter hashes = new ScramFormatter(ScramMechanism.SCRAM_SHA_256);
    byte[] salted = hashes.saltedPassword(fields.get(2), known.salt(), known.iterations());
    if (!MessageDigest.isEqual(hashes.storedKey(hashes.clientKey(salted)), known.storedKey())) {
      throw new SaslException("another password");
    }
    group = Optional.of(claimed.group());
    stage = Stage.DONE;
    return new byte[0];
  }

  private byte[] stepScram(byte[] token) throws SaslException, GeneralSecurityException {
    if (scram == null) {
      scram = new ScramChallenge(ScramMechanism.forMechanismName(mechanism), token, logins);

      return scram.bytes();
    }
    byte[] reply = scram.check(token);
    group = Optional.of(scram.group());
    stage = Stage.DONE;
    return reply;
  }
}
