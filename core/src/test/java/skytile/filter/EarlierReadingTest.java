package skytile.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;

/** One alert, whose flux is 0 and whose flags are 1. */
class EarlierReadingTest {
  private static final AlertColumns ALERT =
      AlertColumns.of(
          Map.of(AlertField.FLAGS, new long[] {1}), Map.of(AlertField.FLUX, new double[] {0}), 1);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          mag IS NULL                                         ; false ; true
          mag > 30                                            ; true  ; false
          brighteningMag IS NULL                              ; true  ; true
          coalesce(log10(flux), 1) > 0                        ; false ; true
          log10(-flags) IS NULL                               ; true  ; true
          power(flux, -1) IS NULL                             ; false ; true
          power(sqrt(-flags), 0) IS NULL                      ; true  ; true
          -9223372036854775807 - flags < 0                    ; false ; true
          (-flags << 63) IS NULL                              ; true  ; false
          least(-flags << 63, 5) = 5                          ; true  ; false
          -9223372036854775808 + flags = -9223372036854775807 ; false ; true
          -flags & -9223372036854775808                       ; true  ; true
          (flags << 1) & 2                                    ; true  ; true
          """)
  void itPassesWhatRelease4Passed(String text, boolean passed, boolean passes) {
    assertThat(Where.parseAsEarlier(text, List.of()).passing(ALERT).get(0)).isEqualTo(passed);
    assertThat(Where.parse(text).passing(ALERT).get(0)).isEqualTo(passes);

    FilterIndex index = new FilterIndex();
    var both = index.add(Where.parse(text).and(Where.parseAsEarlier(text, List.of())));
    assertThat(index.sieve().sift(ALERT).rows(both)).hasSize(passed && passes ? 1 : 0);
  }
}
