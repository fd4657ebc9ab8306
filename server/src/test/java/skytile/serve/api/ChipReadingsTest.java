package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.CheckedExposure;
import skytile.exposure.ChipRows;
import skytile.exposure.Chips;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.GivenCoverage;
import skytile.exposure.Heading;
import skytile.save.chips.ChipDigest;
import skytile.save.chips.ChipRequests.ChipBody;
import skytile.table.Mapping;
import skytile.table.UnitsHistory;
import skytile.table.input.UploadFormat;
import skytile.table.input.UploadReader;

class ChipReadingsTest {
  private static final List<Column> OWN =
      List.of(new Column("templateFlux", Column.Type.FLOAT, false));
  private static final String TABLE = "ra,dec,flux[nJy],fluxErr,templateFlux[uJy]\n1,2,3,4,%s\n";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void besideRelease50ANewChipIsReadAsThatReadsItAndAResendBothWays(boolean isBeside) {
    ChipDigest kept = digestOfBare(2.5);
    ChipDigest converted = digestOfBare(2500);
    ChipReadings readings =
        new ChipReadings(
            UnitsHistory.NONE, isBeside, OWN, it -> read(TABLE.formatted(2.5), it), _ -> {});

    assertThat(readings.withEarlier().earlier()).hasSize(1);
    assertThat(readings.summaries(false))
        .map(ChipReadings.Summary::digest)
        .isEqualTo(isBeside ? List.of(kept, converted) : List.of(converted, kept));
  }

  private static ChipDigest digestOfBare(double value) {
    return read(TABLE.replace("[uJy]", "").formatted(value), Mapping.NONE.with(OWN))
        .summary()
        .digest();
  }

  private static ChipReadings.Reading read(String table, Mapping mapping) {
    var part = UploadReader.Part.whole(UploadFormat.CSV, ByteBuffer.wrap(table.getBytes(UTF_8)));
    CheckedExposure checked =
        UploadReader.read(
            new Heading(1, 61_409, Band.R), List.of(part), Optional.empty(), mapping, 1000);
    List<ChipRows> chips = ChipRows.of(checked.whole(), Chips.parse("0"));
    return new ChipReadings.Reading(
        new ChipBody(chips, GivenCoverage.NONE, List.of(), false),
        new ChipReadings.Summary(ChipDigest.of(chips, Coverage.NONE), UploadAnswers.Counts.UNREAD));
  }
}
