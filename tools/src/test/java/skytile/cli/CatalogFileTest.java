package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.table.input.WatchlistReader;

class CatalogFileTest {
  @TempDir Path folder;

  /** Release 5.0.0 gave these hashes. Never work them out again. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          'ra,dec,bits;1,2,4.0' | '' | 8227c9c0b5ed2b2cf550d61b8577eb4f08a4b265ec546c3990a13cee3745e728
          'ra,dec,E(B-V),Redshift (z);1,2,0.1,0.2' | '' | 2a419551cacc03ee928678174f06f64f4f8b2af666e70a8ac9aaef525d0c1151
          'ra,dec,row,z;1,2,3,0.5' | '' | 90621fd5fa41e1c0d72b124d0f605f201d3cb201f34791d307cb8aedee6e0759
          'ra,dec,id;1,2,18446744073709551557' | '' | 58d0040e1a3516f3e03eaba9d1c6d0945f07e9b5eec178dafd2368a9914c2d7d
          'ra,dec,id;1,2,9007199254740993;3,4,0.5' | '' | 29a596ef1ae49a348838100be4334737b633c71277370336c2cae57eee5e0219
          'ra,dec,R25_kpc;1,2,3' | radius=R25_kpc | 3b8cc5e852d436ecf426ac2d73c8e8441bb513640bd076c13aab10d86d8e175c
          'ra,dec,R25_amin;1,2,3' | radius=R25_amin | 3b8cc5e852d436ecf426ac2d73c8e8441bb513640bd076c13aab10d86d8e175c
          '# radius in ly;ra,dec,radius;1,2,3' | '' | 3b8cc5e852d436ecf426ac2d73c8e8441bb513640bd076c13aab10d86d8e175c
          'ra,dec,radius[arcmin],n;1,2,3,4.0' | '' | 4ad1ff26d692d5169897e0cd8bfab0a3a106aa6c068080a9d8c4986308a9d155
          """)
  void aTableThatRelease50AddedGivesItsFilesAgain(String lines, String columns, String hash)
      throws IOException {
    List<String> files = new ArrayList<>();
    CatalogFile earlier = file(lines, columns).asStoredByRelease50(hash).orElseThrow();
    assertThat(earlier.write((name, _) -> files.add(name), _ -> {})).isEqualTo(hash);
    assertThat(files).hasSize(2).endsWith(hash);
    assertThat(file(lines.replace(";1,2,", ";1,3,"), columns).asStoredByRelease50(hash)).isEmpty();
  }

  @Test
  void oneThatIsReadAsBeforeIsNotCalledOld() throws IOException {
    CatalogFile file = file("ra,dec,z;1,2,0.5", "");
    assertThat(file.asStoredByRelease50(file.write((_, _) -> {}, _ -> {}))).isEmpty();
  }

  private CatalogFile file(String lines, String columns) throws IOException {
    Path table = Files.writeString(folder.resolve("t.csv"), lines.replace(';', '\n') + "\n");
    return new CatalogFile(table, WatchlistReader.mapping(columns, ""), Optional.empty(), false);
  }
}
