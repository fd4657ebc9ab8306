package skytile;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.File;
import java.util.List;
import java.util.function.BiPredicate;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

class PackageOrderTest {
  /** In the order of the data's way. */
  private static final List<String> ORDER =
      List.of(
"""
          world avro wire sky exposure coverage table table.text table.fits table.votable table.parquet table.avro table.input catalog
          association alert arrow filter adql client limit buffer cluster save.log save.rejoin
          save.raft save.files save.consumers save.ledger save.register save.access save.chips store store.block store.index store.layer store.migration.runs store.read store.write
          store.manifest store.merge store.shard store.migration.proof store.replica store.objects match decide control heads owner spool
          publish.range publish.sheet publish.chunk publish.stream publish.pull publish.offsets publish.topic publish.send publish.lookup publish.objects publish.feed follow mirror.feed mirror cluster.security cluster.transport serve.http serve.api
          serve.backup serve.feed serve.coordinator serve.kafka serve.topics serve.catalogs node.settings node deployment archive export telescope verify survey bench cli\
"""
              .split("\\s"));

  static final List<String> MODULES =
      List.of("core", "client", "referee", "server", "observatory", "lab", "tools");

  static final JavaClasses SOURCE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("skytile");

  @Test
  void aPackageImportsOnlyFromThoseBeforeIt() {
    assertThat(SOURCE.stream().map(PackageOrderTest::packageOf).distinct()).isSubsetOf(ORDER);
    assertThat(imports((from, to) -> ORDER.indexOf(to) > ORDER.indexOf(from))).isEmpty();
  }

  @Test
  void theVerifierSharesNoCodeWithTheServer() {
    assertThat(imports((from, to) -> from.equals("verify") && !to.equals("client"))).isEmpty();
  }

  @Test
  void theClientNeedsNoneOfTheCoresLibraries() {
    assertThat(imports((from, to) -> from.equals("client") && !to.matches("world|avro"))).isEmpty();
  }

  /** By file, so that it covers the tests of every module too. */
  @Test
  void noTwoTopLevelClassesShareAName() {
    assertThat(
            MODULES.stream()
                .map(module -> new File(module, "src"))
                .flatMap(src -> FileUtils.listFiles(src, new String[] {"java"}, true).stream())
                .map(File::getName)
                .filter(name -> !name.equals("package-info.java")))
        .hasSizeGreaterThan(100)
        .doesNotHaveDuplicates();
  }

  @Test
  void everyPackageSaysWhatItOwns() {
    assertThat(
            MODULES.stream()
                .map(module -> new File(module, "src/main/java"))
                .flatMap(src -> FileUtils.listFiles(src, new String[] {"java"}, true).stream())
                .map(source -> new File(source.getParentFile(), "package-info.java")))
        .isNotEmpty()
        .allMatch(File::isFile);
  }

  private static List<String> imports(BiPredicate<String, String> which) {
    return SOURCE.stream()
        .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
        .filter(use -> use.getTargetClass().getPackageName().startsWith("skytile."))
        .filter(use -> !packageOf(use.getOriginClass()).equals(packageOf(use.getTargetClass())))
        .filter(use -> which.test(packageOf(use.getOriginClass()), packageOf(use.getTargetClass())))
        .map(use -> use.getDescription())
        .toList();
  }

  private static String packageOf(JavaClass type) {
    return type.getPackageName().substring("skytile.".length());
  }
}
