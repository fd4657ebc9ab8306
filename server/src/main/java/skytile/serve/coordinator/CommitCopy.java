package skytile.serve.coordinator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import skytile.save.chips.ChipRequests.KnownSenders;
import skytile.save.consumers.CoordinatorState.Entry;
import skytile.save.consumers.GroupDoubt;
import skytile.serve.backup.BackupContents;
import skytile.store.CorruptData;
import skytile.wire.Envelope;
import skytile.wire.Tag;
import skytile.world.Disk;

/**
 * A survey's committed offsets, as a backup or a mirror holds them. It has no members, since those
 * join again. An old copy only makes consumers repeat alerts.
 *
 * @param timeline the survey's, when the copy was made
 * @param senders whom its deadlines then waited for, if anybody. They go the same way as the
 *     commits, since no exposure carries either, and a fork needs both
 */
public record CommitCopy(
    long timeline,
    List<GroupCommits> groups,
    List<SealedCommits> sealed,
    Optional<KnownSenders> senders) {
  /** In a mirror's folder, and beside the contents of restored shards. A backup has a folder. */
  public static final String FILE = BackupContents.COMMITS_FILE;

  /** Stands in for a copy that was never made, as in a backup of release 5.0. */
  public static final CommitCopy NONE = new CommitCopy(0, List.of(), List.of(), Optional.empty());

  /** Those of the group with this stored id. */
  public record GroupCommits(String id, List<Commit> commits) {
    boolean isOpenToAll() {
      return id.startsWith("/") && !isSecret(id);
    }
  }

  /** One partition's. */
  @Tag("CopiedCommit")
  public record Commit(String topic, int partition, long offset, String metadata) {}

  /**
   * Whether a group with this stored id is anonymous, and is named to nobody. Its id is all that
   * keeps strangers from committing for it.
   */
  public static boolean isSecret(String id) {
    return id.startsWith("/secret-");
  }

  /** From the entries of a store. */
  static CommitCopy of(long timeline, List<Entry> entries) {
    var sealed = entries.stream().filter(GroupEntries::isSealed).map(GroupEntries::sealedOf);
    return new CommitCopy(timeline, List.of(), sealed.toList(), Optional.empty()).plus(entries);
  }

  CommitCopy with(KnownSenders known) {
    return new CommitCopy(
        timeline, groups, sealed, Optional.of(known).filter(it -> !it.equals(KnownSenders.NONE)));
  }

  /** Empty if the folder has none. */
  public static Optional<CommitCopy> read(Disk folder) {
    return folder.read(FILE).map(bytes -> decode(bytes, "the file " + FILE));
  }

  static CommitCopy decode(byte[] bytes, String name) {
    return Envelope.decode(CommitCopy.class, bytes, name)
        .orElseThrow(
            () ->
                new CorruptData(
                    name
                        + " fails its checksum. Without it, Kafka's consumer groups get alerts"
                        + " again: delete it if that will do"));
  }

  public void write(Disk folder) {
    folder.write(FILE, Envelope.encode(this));
  }

  /** With the offsets among another store's entries. Of two for one partition, the lower stays. */
  CommitCopy plus(List<Entry> entries) {
    Map<String, List<Commit>> open =
        entries.stream()
            .filter(GroupEntries::isOffset)
            .collect(
                groupingBy(
                    GroupEntries::groupOf,
                    TreeMap::new,
                    mapping(GroupEntries::commitOf, toList())));
    Map<String, SealedCommits> unopened = new TreeMap<>();
    sealed.forEach(it -> unopened.put(it.tag(), it));
    groups.forEach(
        it -> open.computeIfAbsent(it.id(), _ -> new ArrayList<>()).addAll(it.commits()));
    List<GroupCommits> all = new ArrayList<>();
    open.forEach(
        (id, commits) -> {
          Optional.ofNullable(unopened.remove(SealedCommits.tagOf(id)))
              .ifPresent(it -> commits.addAll(it.open(id).commits()));
          all.add(new GroupCommits(id, lowestOf(commits)));
        });
    return new CommitCopy(timeline, all, List.copyOf(unopened.values()), senders);
  }

  private static List<Commit> lowestOf(List<Commit> commits) {
    Map<Commit, Commit> lowest =
        new TreeMap<>(Comparator.comparing(Commit::topic).thenComparingInt(Commit::partition));
    commits.forEach(it -> lowest.merge(it, it, (a, b) -> a.offset() <= b.offset() ? a : b));
    return List.copyOf(lowest.values());
  }

  /** What anybody may have. Most anonymous groups are open to all as it is. */
  CommitCopy forStrangers() {
    Stream<SealedCommits> closed =
        groups.stream().filter(it -> !it.isOpenToAll()).map(SealedCommits::of);
    return new CommitCopy(
        timeline,
        groups.stream().filter(GroupCommits::isOpenToAll).toList(),
        Stream.concat(sealed.stream(), closed)
            .sorted(Comparator.comparing(SealedCommits::tag))
            .toList(),
        senders.map(KnownSenders::forStrangers));
  }

  /** What the store of a cluster begins with that is restored or promoted. */
  public List<Entry> toFound(long nowMillis) {
    List<Entry> entries = new ArrayList<>();
    for (GroupCommits group : groups) {
      group.commits().forEach(it -> entries.add(GroupEntries.entryOf(group.id(), it, nowMillis)));
    }
    sealed.forEach(it -> entries.add(GroupEntries.entryOf(it)));
    entries.add(GroupDoubt.BEGUN.entry());
    return entries;
  }
}
