package skytile.serve.topics;

import java.util.Map;
import skytile.save.ledger.Outlook;

/** Says which topics a process serves. One thread asks it, and it may block. */
public abstract class TopicSource {
  TopicSource() {}

  abstract Map<String, DeclaredTopic> topicsAt(Outlook outlook);

  /** All that the survey has declared. */
  public static TopicSource ofNode() {
    return new TopicSource() {
      @Override
      Map<String, DeclaredTopic> topicsAt(Outlook outlook) {
        return DeclaredTopic.allIn(outlook);
      }
    };
  }
}
