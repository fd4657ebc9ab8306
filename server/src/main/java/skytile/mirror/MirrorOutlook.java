package skytile.mirror;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.exposure.Column;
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
  private long lastExpected;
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
    // One from before this mirror's last exposure may list riders that have left since. One of
    // another history must not take away the columns of the alerts that this mirror has.
    Outlook current =
        theirs
            .filter(it -> it.lastSaved() >= lastHeld)
            .filter(
                it ->
                    it.declared()
                        .containsAll(own.declaredThrough(Math.max(lastHeld, lastExpected))))
            .orElse(own);
    keep(
        new Edition(Math.max(recipe, own.edition().recipe()), current.edition().columns()),
        current.declared(),
        Stream.concat(own.waiting().stream(), current.waiting().stream()).distinct(),
        sum(own.losses(), theirs.orElse(own).losses()));
  }

  private static List<Loss> sum(List<Loss> own, List<Loss> theirs) {
    List<Loss> sum = new ArrayList<>(own.size() < theirs.size() ? theirs : own);
    for (int at = 0; at < Math.min(own.size(), theirs.size()); at++) {
      sum.set(at, own.get(at).or(theirs.get(at)));
    }
    return List.copyOf(sum);
  }

  /**
   * Takes the columns of the rows after this mirror's last, which may overtake the news of them.
   * Completes once they are on disk, since no alert of those rows can be built without them.
   */
  CompletableFuture<Void> expect(long lastHeld, List<RegisterRow> rows) {
    Outlook own = outlook;
    lastExpected = rows.isEmpty() ? lastHeld : rows.getLast().id();
    List<Rider.Carried> added = ridersOf(rows).filter(Rider.Carried::isColumn).toList();
    List<Rider.Carried> declared =
        Stream.concat(own.declaredThrough(lastHeld).stream(), added.stream()).toList();
    if (!declared.equals(own.declaredThrough(lastExpected))) {
      Edition carried =
          Edition.of(own.edition().recipe(), declared.stream().map(Rider.Carried::rider));
      boolean wasForetold =
          Collections.indexOfSubList(own.edition().columns(), carried.columns()) == 0;
      keep(wasForetold ? own.edition() : carried, declared, own.waiting().stream(), own.losses());
    }
    return added.isEmpty() ? CompletableFuture.completedFuture(null) : written;
  }

  /** The mirror now has those rows, so their riders wait no longer. */
  void took(List<RegisterRow> rows) {
    Set<String> labels = ridersOf(rows).map(it -> it.rider().label()).collect(Collectors.toSet());
    keep(
        outlook.edition(),
        outlook.declared(),
        outlook.waiting().stream().filter(it -> !labels.contains(it.label())),
        outlook.losses());
  }

  private static Stream<Rider.Carried> ridersOf(List<RegisterRow> rows) {
    return rows.stream().flatMap(it -> Rider.Carried.by(it.head().exposure()).stream());
  }

  /** A column that the edition lacks was lost, and its name may since have gone to another. */
  private void keep(
      Edition edition, List<Rider.Carried> declared, Stream<Rider> riders, List<Loss> losses) {
    List<Rider> waiting =
        riders
            .filter(
                it ->
                    !(it instanceof Rider.NewColumn(Column column))
                        || edition.columns().contains(column))
            .toList();
    Outlook next = new Outlook(0, edition, declared, waiting, losses);
    if (!next.equals(outlook)) {
      outlook = next;
      written =
          written.thenCompose(_ -> writes.persist(() -> disk.write(FILE, Envelope.encode(next))));
    }
  }
}
