package skytile.serve.catalogs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.catalog.CatalogLabel;
import skytile.save.ledger.LoggedDeclaration;
import skytile.save.ledger.Outlook;
import skytile.serve.api.Vocabulary;
import skytile.world.Unavailable;

class CatalogBackupsTest {
  @TempDir Path backup;
  @TempDir Path data;

  @Test
  void aCatalogThatTheSourceLacksHoldsUpNeitherTheBackupNorItsRestore() {
    Outlook outlook = declaring(new CatalogLabel("hosts", "ab".repeat(32), 1, 1, List.of()));
    assertThatThrownBy(() -> CatalogBackups.restore(backup, Optional.of(outlook), data))
        .hasMessageContaining("catalog hosts is not whole");

    List<String> lacks =
        CatalogBackups.update(
            backup,
            outlook,
            _ -> {
              throw new Unavailable("it is still being fetched");
            });

    assertThat(lacks).singleElement().asString().contains("hosts", "still being fetched");
    assertThat(CatalogBackups.restore(backup, Optional.of(outlook), data))
        .singleElement()
        .asString()
        .contains("hosts", "Add its table again");
    assertThat(CatalogBackups.lackedBy(data, Optional.of(outlook))).hasSize(1);
  }

  private static Outlook declaring(CatalogLabel catalog) {
    var change =
        new LoggedDeclaration(
            1,
            0,
            Vocabulary.CATALOGS.kind(),
            catalog.name(),
            Optional.of(Vocabulary.CATALOGS.write(catalog)));
    return new Outlook(
        0,
        Outlook.EARLIER.edition(),
        List.of(),
        List.of(),
        List.of(),
        Optional.empty(),
        List.of(change),
        List.of(),
        Outlook.WHOLE);
  }
}
