package skytile.serve.kafka;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import skytile.limit.GroupAllowance;

/**
 * The server's side of one login by SCRAM, on Kafka's messages and hashes. Kafka's own server turns
 * away older releases of librdkafka, such as Debian's, which put their nonce in front a second
 * time.
 */
final class ScramChallenge {
  private final ScramFormatter hashes;
  private final ClientFirstMessage opening;
  private final GroupAllowance group;
  private final ScramCredential known;
  private final ServerFirstMessage challenge;

  ScramChallenge(ScramMechanism mechanism, byte[] token, KafkaLogins logins)
      throws SaslException, GeneralSecurityException {
    hashes = new ScramFormatter(mechanism);
    opening = new ClientFirstMessage(token);
    String name = ScramFormatter.username(opening.saslName());
    if (!List.of("", name).contains(opening.authorizationId())) {
      throw new SaslException("nobody may act as another");
    }
    KafkaLogins.Login claimed = logins.find(name, mechanism).orElseThrow(SaslException::new);
    group = claimed.group();
    known = claimed.credential();
    challenge =
        new ServerFirstMessage(
            opening.nonce(), hashes.secureRandomString(), known.salt(), known.iterations());
  }

  GroupAllowance group() {
    return group;
  }

  byte[] bytes() {
    return challenge.toBytes();
  }

  /** Throws unless the proof is right. It returns the server's own. */
  byte[] check(byte[] token) throws SaslException, GeneralSecurityException {
    ClientFinalMessage answer = new ClientFinalMessage(token);
    byte[] signature = hashes.clientSignature(known.storedKey(), opening, challenge, answer);
    if (!answer.nonce().endsWith(challenge.nonce())
        || !MessageDigest.isEqual(hashes.storedKey(signature, answer.proof()), known.storedKey())) {
      throw new SaslException("another password");
    }
    byte[] own = hashes.serverSignature(known.serverKey(), opening, challenge, answer);
    return new ServerFinalMessage(null, own).toBytes();
  }
}
