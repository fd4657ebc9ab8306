package skytile.serve.kafka;

import java.util.Optional;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import skytile.limit.GroupAllowance;

/** Who may log in. No password is kept, since a credential of SCRAM can also check one of PLAIN. */
public interface KafkaLogins {
  /** A declared group, whose name is not empty and has no slash. */
  record Login(GroupAllowance group, ScramCredential credential) {}

  /** Empty for an unknown name. It may block. */
  Optional<Login> find(String name, ScramMechanism mechanism);
}
