package skytile.heads;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skytile.heads.HeadFile.FiledPage;
import skytile.heads.HeadFile.FiledSet;
import skytile.world.Scheduler;

/**
 * Writes sets to files as their pages come. A set of several pages has a file to itself, and
 * consecutive smaller ones share one. A file that cannot be written is given up. Calls block, and
 * come one at a time.
 */
final class HeadFiler {
  /** A shared file ends at this length or age. */
  private static final int SHARED_BYTES = 4 << 20;

  private static final Duration SHARED_AGE = Duration.ofSeconds(10);

  /** A set on its way to a file. */
  static final class Filing {
    private final HeadSet set;
    private final int night;
    private final BiConsumer<HeadFileName, List<FiledPage>> whenFiled;
    private final SortedMap<Integer, FiledPage> written = new TreeMap<>();
    private @Nullable OpenFile file;
    private boolean isGivenUp;

    Filing(HeadSet set, int night, BiConsumer<HeadFileName, List<FiledPage>> whenFiled) {
      this.set = set;
      this.night = night;
      this.whenFiled = whenFiled;
    }

    boolean isGivenUp() {
      return isGivenUp;
    }

    private List<FiledPage> pages() {
      return List.copyOf(written.values());
    }
  }

  private record OpenFile(HeadFile.Draft draft, List<Filing> sets, long sinceNanos) {}

  private final HeadFolder folder;
  private final Scheduler loop;
  private @Nullable OpenFile shared;
  private long drafts;

  HeadFiler(HeadFolder folder, Scheduler loop) {
    this.folder = folder;
    this.loop = loop;
  }

  /** Writes one of a set's pages, which may come in any order. */
  void add(Filing filing, int index, HeadPage.Packed page) {
    write(filing, page.bytes(), draft -> filing.written.put(index, draft.add(page)));
  }

  /** For a set that has no page. */
  void addEmpty(Filing filing) {
    write(filing, 0, _ -> {});
  }

  private void write(Filing filing, long bytes, Consumer<HeadFile.Draft> step) {
    if (filing.isGivenUp) {
      return;
    }
    try {
      long earlierBytes = filing.file == null ? 0 : filing.file.draft.bytes();
      if (earlierBytes + bytes >= folder.allowedBytes()) {
        giveUp(filing);
        return;
      }
      OpenFile file = filing.file != null ? filing.file : place(filing);
      step.accept(file.draft);
      if (filing.written.size() == filing.set.pages().size()
          && (!file.equals(shared) || file.draft.bytes() >= SHARED_BYTES)) {
        finish(file);
      }
    } catch (UncheckedIOException e) {
      folder.noteFailure(e);
      giveUp(filing);
    }
  }

  private OpenFile place(Filing filing) {
    boolean isSmall = filing.set.pages().size() <= 1;
    if (isSmall && shared != null && shared.sets.getLast().set.last() + 1 != filing.set.first()) {
      finish(shared);
    }
    OpenFile file =
        isSmall && shared != null
            ? shared
            : new OpenFile(
                new HeadFile.Draft(folder.disk(), ++drafts), new ArrayList<>(), loop.nanoTime());
    shared = isSmall ? file : shared;
    file.sets.add(filing);
    filing.file = file;
    return file;
  }

  /** Tries it, since a disk can refuse writes though it has room. */
  boolean canWrite() {
    try {
      new HeadFile.Draft(folder.disk(), ++drafts).probe();
      return true;
    } catch (UncheckedIOException e) {
      folder.noteFailure(e);
      return false;
    }
  }

  /** Ends the shared file if it is old enough. */
  void finishDue() {
    if (shared != null && loop.hasPassed(SHARED_AGE, shared.sinceNanos)) {
      finish(shared);
    }
  }

  private void finish(OpenFile file) {
    List<FiledSet> sets = file.sets.stream().map(it -> new FiledSet(it.set, it.pages())).toList();
    try {
      HeadFile done = file.draft.finish(sets, file.sets.getLast().night);
      folder.add(done);
      file.sets.forEach(it -> it.whenFiled.accept(done.name(), it.pages()));
      letGo(file);
      folder.prune();
    } catch (UncheckedIOException e) {
      folder.noteFailure(e);
      giveUp(file.sets.getFirst());
    }
  }

  /** The set gets no file, and neither do those that share one with it. */
  void giveUp(Filing filing) {
    if (filing.isGivenUp) {
      return;
    }
    OpenFile file = filing.file;
    for (Filing lost : file == null ? List.of(filing) : file.sets) {
      lost.isGivenUp = true;
      folder.noteLost(lost.set.first(), lost.night);
    }
    if (file != null) {
      letGo(file);
      try {
        file.draft.discard();
      } catch (UncheckedIOException e) {
        folder.noteFailure(e);
      }
    }
  }

  private void letGo(OpenFile file) {
    shared = file.equals(shared) ? null : shared;
    file.sets.forEach(it -> it.file = null);
  }
}
