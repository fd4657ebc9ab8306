package skytile.serve.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.serve.coordinator.CommitCopy.GroupCommits;
import skytile.wire.Tag;
import skytile.wire.Wire;

/**
 * What a restore or a promotion has left in the store beside plain commits: groups that are still
 * sealed, and the doubt about groups that the copy lacked. Any thread may use it.
 */
public final class Inheritance {
  /**
   * While it lasts, a group with no commit may be one that was forgotten.
   *
   * @param afterExposure such a group began after this one was decided
   * @param hoursLeft counted down by the coordinators that run, so that no clock ends it
   */
  @Tag("CommitsInDoubt")
  public record Doubt(long afterExposure, long hoursLeft) {
    /** A stopped consumer has a weekend to come back. New groups repeat at most that much. */
    static final Duration LIFE = Duration.ofDays(3);

    static Doubt fresh(long afterExposure) {
      return new Doubt(afterExposure, LIFE.toHours());
    }

    static Doubt of(byte[] stored) {
      return Wire.decode(Doubt.class, stored);
    }

    Entry entry() {
      return new Entry(
          GroupEntries.DOUBT_KEY,
          hoursLeft > 0 ? Optional.of(Wire.encode(Doubt.class, this)) : Optional.empty());
    }
  }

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

  public Optional<Doubt> doubt() {
    return log.find(GroupEntries.DOUBT_KEY).map(Doubt::of);
  }

  /** Also deletes those of the unused groups that are still sealed. */
  void passAnHour(List<String> unused) {
    doubt().ifPresent(it -> log.put(new Doubt(it.afterExposure(), it.hoursLeft() - 1).entry()));
    unused.stream()
        .filter(it -> it.startsWith(GroupEntries.NOBODY))
        .map(it -> GroupEntries.sealedKey(it.substring(GroupEntries.NOBODY.length())))
        .forEach(key -> log.put(new Entry(key, Optional.empty())));
  }
}
