package skytile.serve.kafka;

import java.util.Optional;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** Who may log in. No password is kept, since a credential of SCRAM can also check one of PLAIN. */
public interface KafkaLogins {
  /** Empty for an unknown name. A known one is not empty and has no slash. It may block. */
  Optional<ScramCredential> credential(String name, ScramMechanism mechanism);
}
