package skytile.mirror;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.exposure.Edition;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.save.ledger.Loss;
import skytile.save.ledger.Outlook;
import skytile.wire.Envelope;
import skytile.world.Disk;

/**
 * A mirror's copy of the {@link Outlook}. Upstreams may lag behind each other, so it adds up what
 * they say: no loss is forgotten, and a rider waits until this mirror has the row that carries it.
 * The control thread owns it, but any thread may read it.
 */
final class MirrorOutlook {
  private static final String FILE = "outlook";

  private final Disk disk;
  private final DiskWrites writes;
  private volatile Outlook outlook;
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  /** Blocks while it reads the disk. */
  MirrorOutlook(Disk disk, DiskWrites writes) {
    this.disk = disk;
    this.writes = writes;
    outlook = read(disk);
  }

  static Outlook read(Disk disk) {
    return Notes.read(disk, FILE, Outlook.class).orElse(Outlook.EARLIER);
  }

  /** As of this mirror's last exposure. */
  Outlook asOf(long lastHeld) {
    Outlook now = outlook;
    return new Outlook(lastHeld, now.edition(), now.declared(), now.waiting(), now.losses());
  }

  /** Takes the recipe of an upstream's next exposure, and its outlook if it sent that. */
  void hear(int recipe, Optional<Outlook> theirs, long lastHeld) {
    Outlook own = outlook;
    // One from before this mirror's last exposure may list riders that have left since.
    Outlook current = theirs.filter(it -> it.lastSaved() >= lastHeld).orElse(own);
    keep(
        new Edition(Math.max(recipe, own.edition().recipe()), current.edition().columns()),
        current.declared(),
        Stream.concat(own.waiting().stream(), current.waiting().stream()).distinct().toList(),
        sum(own.losses(), theirs.orElse(own).losses()));
  }

  private static List<Loss> sum(List<Loss> own, List<Loss> theirs) {
    List<Loss> sum = new ArrayList<>(own.size() < theirs.size() ? theirs : own);
    for (int at = 0; at < Math.min(own.size(), theirs.size()); at++) {
      sum.set(at, own.get(at).or(theirs.get(at)));
    }
    return List.copyOf(sum);
  }

  void took(List<RegisterRow> rows) {
    List<Rider.Carried> taken =
        rows.stream().flatMap(it -> Rider.Carried.by(it.head().exposure()).stream()).toList();
    if (taken.isEmpty()) {
      return;
    }
    Set<String> labels = taken.stream().map(it -> it.rider().label()).collect(Collectors.toSet());
    // A row may overtake the news of its column.
    List<Rider.Carried> declared =
        Stream.concat(
                outlook.declared().stream().filter(it -> !labels.contains(it.rider().label())),
                taken.stream().filter(Rider.Carried::isColumn))
            .sorted(Comparator.comparingLong(Rider.Carried::exposureId))
            .toList();
    Stream<Rider> columns =
        Stream.concat(
            declared.stream().map(Rider.Carried::rider),
            outlook.edition().columns().stream().map(Rider.NewColumn::new));
    keep(
        Edition.of(outlook.edition().recipe(), columns.distinct()),
        declared,
        outlook.waiting().stream().filter(it -> !labels.contains(it.label())).toList(),
        outlook.losses());
  }

  private void keep(
      Edition edition, List<Rider.Carried> declared, List<Rider> waiting, List<Loss> losses) {
    Outlook next = new Outlook(0, edition, declared, waiting, losses);
    if (!next.equals(outlook)) {
      outlook = next;
      written =
          written.thenCompose(_ -> writes.persist(() -> disk.write(FILE, Envelope.encode(next))));
    }
  }
}
