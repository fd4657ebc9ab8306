package skytile.serve.topics;

import java.util.Map;
import java.util.Optional;
import skytile.save.ledger.Outlook;

/** Says which topics a process serves. One thread asks it, and it may block. */
interface TopicSource {
  /** By name, with {@code alerts}. Empty if none may be served yet. */
  Optional<Map<String, DeclaredTopic>> topicsAt(Outlook outlook);
}
