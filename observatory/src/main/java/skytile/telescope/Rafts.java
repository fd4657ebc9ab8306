package skytile.telescope;

import static java.util.stream.Collectors.toMap;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import skytile.telescope.FileReading.Source;

/** An exposure's files as those of rafts, whose numbers {@code --chips} may list for the chips'. */
record Rafts(Staged staged, ChipTables chipTables, Provenance provenance) {
  boolean mayBeListed(SpooledExposure spooled) {
    boolean isDivided =
        provenance.kind() == Provenance.Kind.WATCHED_PARTS
            || (spooled.spansFiles && chipTables.of(spooled).isPresent());
    return staged.filesOf(spooled).stream().noneMatch(FileNames::namesAChip)
        && ((isDivided && hasAWideTable(spooled)) || areNamed(spooled));
  }

  /** For each file, the raft that its path names, or else its last number. */
  Map<Path, BitSet> numbersOf(SpooledExposure spooled) {
    boolean areNamed = areNamed(spooled);
    return staged.filesOf(spooled).stream()
        .collect(
            toMap(it -> it, it -> ChipCensus.setOf(areNamed ? raftOf(it) : FileNames.chip(it))));
  }

  /** A number after the raft's may be a chip's, unless the rows show several chips to a table. */
  boolean areNamed(SpooledExposure spooled) {
    List<Path> files = staged.filesOf(spooled);
    if (hasAWideTable(spooled)) {
      return files.stream().allMatch(file -> raftOf(file).isPresent())
          && !areNumberedInTheirEntry(files);
    }
    List<Path> rafts = files.stream().map(FileNames::raftOrFile).toList();
    return rafts.stream().allMatch(FileNames::isOnlyARaft)
        && Set.copyOf(rafts).size() == rafts.size();
  }

  /** A watched entry is a whole exposure, so in {@code e7_R1/2.csv} the raft is 2. */
  private boolean areNumberedInTheirEntry(List<Path> files) {
    return provenance.kind() == Provenance.Kind.WATCHED_PARTS
        && files.stream()
            .allMatch(
                file ->
                    FileNames.bare(file).matches("[0-9]+")
                        && provenance.roots().stream()
                            .anyMatch(root -> root.equals(FileNames.folderOf(file).getParent())));
  }

  private boolean hasAWideTable(SpooledExposure spooled) {
    return staged.tablesOf(spooled).stream()
        .map(Source::chips)
        .anyMatch(it -> it.cardinality() > 1);
  }

  /** A folder that is given may be a raft's, but one that is watched is not. */
  private OptionalInt raftOf(Path file) {
    Path path = FileNames.absolute(file);
    while (FileNames.raft(path).isEmpty()
        && path.getParent() != null
        && !provenance.roots().contains(path)) {
      path = FileNames.folderOf(path);
    }
    return provenance.isWatched() && provenance.roots().contains(path)
        ? OptionalInt.empty()
        : FileNames.raft(path);
  }
}
