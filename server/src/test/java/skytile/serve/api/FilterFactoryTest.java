package skytile.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.catalog.Catalogs;
import skytile.exposure.Column;
import skytile.filter.Filter;
import skytile.filter.Where;

class FilterFactoryTest {
  /** Release 4.1 let a survey declare these. */
  static Stream<String> namesTakenByReleaseFive() {
    return Where.ownNames().stream().filter(it -> it.startsWith("prev") || it.equals("near"));
  }

  @ParameterizedTest
  @MethodSource("namesTakenByReleaseFive")
  void aColumnThatWasDeclaredUnderANameKeepsIt(String name) {
    for (Column.Type type : Column.Type.values()) {
      Column column = new Column(name, type, false);
      var filters = new FilterFactory(() -> new Vocabulary(List.of(column), Catalogs.NONE));
      String test = type == Column.Type.BOOLEAN ? "" : " > 0";
      for (String written : List.of(name, '"' + name + '"', name.toUpperCase(Locale.ROOT))) {
        Filter filter =
            filters.handOver(
                Optional.of(written + test),
                List.of(),
                WatchlistOptions.NONE,
                false,
                Optional::orElseThrow);

        assertThat(filter.reads(column)).as(written + test).isTrue();
        assertThat(filter.readsPrevious()).isFalse();
      }
    }
  }
}
