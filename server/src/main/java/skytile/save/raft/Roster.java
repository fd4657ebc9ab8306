package skytile.save.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import skytile.cluster.Member;
import skytile.cluster.Zones;
import skytile.save.rejoin.Voter;
import skytile.wire.Envelope;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/**
 * The nodes that may have become voters since this node's log was written: all that the settings or
 * the map have named, but for those that the map last showed without tiles, or has dropped. The map
 * is not known before the log runs, so a voter keeps it in a file. Any thread may use it.
 */
final class Roster {
  /** The content of the file. */
  public record Stored(List<Member> members) {}

  private static final String FILE = "members";

  private final LogSettings settings;
  private final Disk disk;
  private volatile List<Member> mapped = List.of();
  private List<Member> saved = List.of();

  Roster(LogSettings settings) {
    this.settings = settings;
    this.disk = new FolderDisk(settings.folder());
  }

  /** It does not block. */
  void hear(List<Member> membersOfTheMap) {
    mapped = membersOfTheMap;
  }

  /** The zones of the map that was last heard of, and of these members, who may be newer. */
  Zones zonesWith(List<Member> members) {
    return new Zones(merged(merged(settings.listed(), mapped), members));
  }

  /** They do not include this node. It throws if the file cannot be read. */
  List<Voter> witnesses() {
    return witnessesWith(stored());
  }

  /** The same, for a voter whose safety does not rest on them. */
  List<Voter> readableWitnesses() {
    return witnessesWith(read());
  }

  private List<Voter> witnessesWith(List<Member> stored) {
    return merged(merged(settings.listed(), stored), mapped).stream()
        .filter(it -> it.holdsTiles() && it.id() != settings.self().id())
        .map(Voter::of)
        .toList();
  }

  /** Writes the map's members, if they have changed. */
  synchronized void save() {
    List<Member> present = mapped;
    if (!present.equals(saved)) {
      // One that is listed past the map's last may be about to join. Those before it have left.
      int last = present.stream().mapToInt(Member::id).max().orElse(0);
      List<Member> earlier = settings.listed().stream().filter(it -> it.id() < last).toList();
      write(merged(withoutTiles(merged(earlier, read())), present));
      saved = present;
    }
  }

  /** Adds witnesses that neither the settings nor the map have named. */
  synchronized void add(List<Voter> voters) {
    if (voters.isEmpty()) {
      return;
    }
    List<Member> stored = read();
    List<Member> more = merged(stored, voters.stream().map(Voter::asMember).toList());
    if (!more.equals(stored)) {
      write(more);
    }
  }

  /** An operator has gone on without them, so they count again only once the map says so. */
  synchronized void passOver() {
    write(withoutTiles(merged(settings.listed(), read())));
    saved = List.of();
  }

  private static List<Member> withoutTiles(List<Member> members) {
    return members.stream()
        .map(it -> new Member(it.id(), it.host(), it.port(), it.zone(), false))
        .toList();
  }

  private static List<Member> merged(List<Member> older, List<Member> newer) {
    Map<Integer, Member> byId = new TreeMap<>();
    older.forEach(member -> byId.put(member.id(), member));
    newer.forEach(member -> byId.put(member.id(), member));
    return List.copyOf(byId.values());
  }

  private void write(List<Member> members) {
    disk.write(FILE, Envelope.encode(new Stored(members)));
  }

  /** Without the file, every node that the settings list is a witness. */
  private List<Member> stored() {
    try {
      return disk.read(FILE)
          .map(
              bytes ->
                  Envelope.decode(Stored.class, bytes, "the log's folder")
                      .orElseThrow(
                          () -> new UncheckedIOException(new IOException("it fails its checksum"))))
          .map(Stored::members)
          .orElse(List.of());
    } catch (UncheckedIOException e) {
      throw new UncheckedIOException(
          settings.folder().resolve(FILE) + " cannot be read: " + e.getMessage(), e.getCause());
    }
  }

  private List<Member> read() {
    try {
      return stored();
    } catch (UncheckedIOException _) {
      return List.of();
    }
  }
}
