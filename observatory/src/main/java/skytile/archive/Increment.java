package skytile.archive;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.SurveySnapshot;
import skytile.store.CorruptData;
import skytile.store.shard.SegmentStore;
import skytile.wire.Envelope;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.ReadOnlyDisk;

/**
 * What a later backup added to a folder: a range of exposures, in a folder of its own within it.
 * That has a store whose shards hold just those exposures, their rows of the register, and its
 * {@link CopyGoal}. It is named for the exposure before its first, so each leads to the next.
 *
 * <p>One that is given up keeps its name, and the next try gets a higher number, which alone
 * counts. A copy of the backup that never deletes a file would mix two that had had one name.
 */
record Increment(Disk disk, Lineage start, Lineage end) {
  /** The rows that follow a position. Their file is named for that exposure. */
  record IncrementRows(List<RegisterRow> rows) {}

  private static final Pattern ROWS = Pattern.compile("rows-\\d{11}");

  static String name(Lineage start) {
    return String.format(Locale.ROOT, "after-%011d", start.exposureId());
  }

  /** The name of the last try after a position, or with {@code more} of a later one. */
  static String name(Lineage start, List<String> names, int more) {
    String prefix = name(start) + ".try-";
    int number =
        more
            + names.stream()
                .filter(it -> it.startsWith(prefix))
                .map(it -> it.substring(prefix.length()))
                .filter(it -> it.matches("\\d{1,9}"))
                .mapToInt(Integer::parseInt)
                .reduce(1, Math::max);
    return number == 1 ? name(start) : prefix + number;
  }

  /** The increments that lead from a position to the end of these contents. */
  static List<Increment> chain(Path backup, Lineage start, BackupContents contents) {
    Lineage end = contents.lineage();
    List<String> names = new FolderDisk(backup).list();
    List<Increment> chain = new ArrayList<>();
    for (Lineage at = start; !at.equals(end); at = chain.getLast().end()) {
      long after = at.exposureId();
      Path folder = backup.resolve(name(at, names, 0));
      Optional<Disk> disk =
          Optional.of(folder)
              .filter(Files::isDirectory)
              .map(it -> new ReadOnlyDisk(new FolderDisk(it)));
      Lineage next =
          disk.flatMap(CopyGoal::read)
              .filter(goal -> contents.fits(goal.charter()))
              .map(CopyGoal::end)
              .filter(it -> it.exposureId() > after)
              .orElseThrow(
                  () ->
                      new CorruptData(
                          "%s or %s is missing, damaged, or another backup's"
                              .formatted(backup.resolve(RegisterStore.FOLDER), folder)));
      chain.add(new Increment(disk.orElseThrow(), at, next));
    }
    return chain;
  }

  /** Writes it, or what an earlier try left out. */
  void fill(SurveySnapshot from) {
    long[] after = {start.exposureId()};
    from.forEachPage(
        after[0],
        end,
        rows -> {
          disk.write(rowsName(after[0]), Envelope.encode(new IncrementRows(rows)));
          after[0] = rows.getLast().id();
        });
    SnapshotCopy.between(from, start, end, new SegmentStore(disk));
  }

  /** The first of its rows past an exposure. */
  List<RegisterRow> rows(long after, long through) {
    return disk.list().reversed().stream()
        .filter(name -> ROWS.matcher(name).matches() && name.compareTo(rowsName(after)) <= 0)
        .findFirst()
        .flatMap(disk::read)
        .flatMap(bytes -> Envelope.decode(IncrementRows.class, bytes, name(start)))
        .map(
            page ->
                page.rows().stream()
                    .filter(row -> row.id() > after && row.id() <= through)
                    .toList())
        .filter(rows -> !rows.isEmpty())
        .orElseThrow(
            () ->
                new CorruptData(
                    "the register past exposure "
                        + after
                        + " is missing or damaged in "
                        + name(start)));
  }

  private static String rowsName(long after) {
    return String.format(Locale.ROOT, "rows-%011d", after);
  }
}
