package skytile.serve.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.serve.coordinator.CommitCopy.GroupCommits;

/**
 * What a restore or a promotion has left in the store beside plain commits: groups that are still
 * sealed, and the doubt about groups that the copy lacked. Any thread may use it.
 */
public final class Inheritance {
  private final CoordinatorLog log;
  private final Consumer<GroupCommits> commit;

  /** The consumer blocks until it has stored those commits, or throws the client's answer. */
  Inheritance(CoordinatorLog log, Consumer<GroupCommits> commit) {
    this.log = log;
    this.commit = commit;
  }

  /**
   * Comes before any request of a group, and gives Kafka's coordinator its sealed commits. Their
   * removal is stored before all that the group does next, so opening them twice undoes nothing.
   */
  public void open(String group) {
    String tag = SealedCommits.tagOf(group);
    byte[] key = GroupEntries.sealedKey(tag);
    if (log.find(key).isPresent()) {
      synchronized (this) {
        log.find(key)
            .ifPresent(
                box -> {
                  commit.accept(new SealedCommits(tag, box).open(group));
                  log.put(new Entry(key, Optional.empty()));
                });
      }
    }
  }

  /** The doubt lasts as long as that group would have been kept unused, had the copy had it. */
  public boolean mayHaveForgotten(String group) {
    Duration life = GroupAdmission.capOf(GroupEntries.loginOf(group)).life();
    return log.doubt().filter(it -> it.isYoungerThan(life)).isPresent();
  }

  /** Also deletes those of the unused groups that are still sealed. */
  void passAnHour(List<String> unused) {
    log.doubt().ifPresent(it -> log.put(it.anHourLater().entry()));
    unused.stream()
        .filter(it -> it.startsWith(GroupEntries.NOBODY))
        .map(it -> GroupEntries.sealedKey(it.substring(GroupEntries.NOBODY.length())))
        .forEach(key -> log.put(new Entry(key, Optional.empty())));
  }
}
