package skytile.table.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.exposure.Detection;
import skytile.exposure.RowBatch;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.table.TimeScale;
import skytile.world.BadInput;

/** A file means what it declares, or is refused. */
class ConversionTest {
  static final Path DECLARED = Path.of("core/src/test/resources/skytile/declared");

  private static final double MJD = 61409.25;
  private static final String VOTABLE =
      """
      <?xml version="1.0"?>@DOC<VOTABLE version="1.4"><RESOURCE>@BEFORE<TABLE>
      <FIELD name="ra" datatype="double" @POS/><FIELD name="dec" datatype="double" @POS/>
      <FIELD name="flux" datatype="float" @UNIT>@VALUES</FIELD><FIELD name="fluxErr" datatype="double"/>
      <FIELD name="mjd" datatype="double" @TIME/><FIELD name="band" datatype="char"/>
      <DATA><TABLEDATA>
      <TR><TD>150.125</TD><TD>2.25</TD><TD>-99.9</TD><TD>0.5</TD><TD>61409.25</TD><TD>r</TD></TR>
      </TABLEDATA></DATA></TABLE>@AFTER</RESOURCE></VOTABLE>
      """;

  @TempDir Path dir;

  private record Read(double mjd, Detection row) {}

  @ParameterizedTest
  @CsvSource({
    "nanomaggy.fits.gz,   18155, 1815.5, 0,     0",
    "skycoord-icrs.ecsv,  5,     0.5,    0,     0",
    "skycoord-fk5.ecsv,   5,     0.5,    0,     0",
    "utc.ecsv,            5,     0.5,    0,     0",
    "tt.ecsv,             5,     0.5,    0,     0",
    "int16-flags.fits.gz, 5,     0.5,    32768, 0",
    "int16-flags.parquet, 5,     0.5,    32768, 0",
    "masked.tbl,          NaN,   0.5,    0,     0",
    "two-times.fits.gz,   5,     0.5,    0,     0",
    "primary.fits.gz,     5,     0.5,    0,     17",
    "ascii.fits,          5,     0.5,    0,     0",
    "vo.parquet,          5e6,   5e5,    0,     0",
    "arrow-units.parquet, 5e6,   5e5,    0,     0",
    "uint32.parquet,      3e9,   0.5,    0,     0"
  })
  void whatOtherProgramsDeclareIsConverted(
      String file, float flux, float fluxErr, int flags, int chip) throws IOException {
    Read read = read(DECLARED.resolve(file), Mapping.NONE);
    assertThat(read.mjd).isCloseTo(MJD, within(1e-10));
    assertThat(read.row)
        .isEqualTo(
            new Detection(
                chip == 0 ? RowBatch.UNSTATED_CHIP : chip,
                read.row.source(),
                150.125,
                2.25,
                flux,
                fluxErr,
                flags));
  }

  @ParameterizedTest
  @CsvSource({
    "magnitude.fits.gz,        is in 'mag(AB)'",
    "skycoord-fk4.ecsv,        in the frame 'fk4'",
    "skycoord-of-date.fits.gz, equinox 'J2027.0'",
    "fk4.fits.gz,              in the frame 'FK4'",
    "tdb.ecsv,                 time scale 'tdb'",
    "float32-mjd.fits.gz,      32-bit float",
    "mjd-obs.fits.gz,          MJD-OBS is there",
    "mjdref.fits.gz,           MJDREF = 15020",
    "date.parquet,             holds 'DATE'"
  })
  void whatIsNotConvertedIsRefusedByName(String file, String cause) {
    assertThatThrownBy(() -> read(DECLARED.resolve(file), Mapping.NONE))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          BEFORE=<COOSYS ID='c' system='eq_FK4'/>;POS=ref='c'    | frame 'eq_FK4'
          AFTER=<COOSYS ID='c' system='galactic'/>               | frame 'galactic'
          BEFORE=<COOSYS system='eq_FK5' equinox='J2027'/>       | equinox 'J2027'
          POS=ucd='pos.galactic.lon'                             | UCD 'pos.galactic.lon'
          UNIT=ucd='phot.mag'                                    | UCD 'phot.mag'
          BEFORE=<TIMESYS timescale='TT' refposition='BARYCENTER'/> | times at 'BARYCENTER'
          AFTER=<INFO name='QUERY_STATUS' value='OVERFLOW'/>     | incomplete
          AFTER=<INFO name='QUERY_STATUS' value='ERROR'>no</INFO> | 'ERROR'
          DOC=<!DOCTYPE VOTABLE [<!ENTITY m 'm'>]>;UNIT=unit='&m;Jy' | entities
          DOC=<!DOCTYPE VOTABLE SYSTEM 'v.dtd'>;UNIT=unit='&m;Jy' | entit
          DOC=<!DOCTYPE VOTABLE SYSTEM 'v.dtd'>;VALUES=&m;       | entit
          """)
  void aVoTableIsRefusedForWhatItDeclares(String parts, String cause) {
    assertThatThrownBy(() -> voTable(parts))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(cause);
  }

  @Test
  void aVoTableIsReadAsItDeclares() throws IOException {
    Read plain = voTable("DOC=");
    assertThat(plain.row.flux()).isEqualTo(-99.9f);
    Path dtd = Files.writeString(dir.resolve("v.dtd"), "this would not parse");
    assertThat(voTable("DOC=<!DOCTYPE VOTABLE SYSTEM '" + dtd.toUri() + "'>")).isEqualTo(plain);
    assertThat(
            voTable("BEFORE=<COOSYS system='galactic'/><COOSYS ID='c' system='ICRS'/>;POS=ref='c'"))
        .isEqualTo(plain);
    assertThat(voTable("VALUES=<VALUES null='-99.9'/>").row.flux()).isNaN();
    assertThat(voTable("UNIT=unit='10**-6 Jy'").row.fluxErr()).isEqualTo(500f);
    assertThat(
            voTable("BEFORE=<TIMESYS ID='t' timescale='TAI' timeorigin='2400000'/>;TIME=ref='t'")
                .mjd)
        .isEqualTo(MJD - 0.5);
    assertThat(voTable("BEFORE=<TIMESYS timescale='UTC' timeorigin='MJD-origin'/>").mjd)
        .isEqualTo(MJD + 37 / 86_400.0);
  }

  /** The right-hand values are ERFA's. The middle one is in a day with a leap second. */
  @ParameterizedTest
  @CsvSource({
    "51544.5, 51544.50037037037",
    "57753.75, 57753.750425347222",
    "57754.0, 57754.000428240741"
  })
  void leapSecondsAreCounted(double utc, double tai) {
    assertThat(TimeScale.UTC.toTai(utc)).isCloseTo(tai, within(2e-11));
  }

  @Test
  void aHeaderMayDeclareInBrackets() throws IOException {
    Read read =
        csv(
            """
            ###MJD [UTC],band,RA (J2000) [deg],Dec (J2000),flux [mJy],fluxErr
            61409.25,r,1,2,5,0.5
            """,
            Map.of());
    assertThat(read.mjd).isEqualTo(MJD + 37 / 86_400.0);
    assertThat(read.row)
        .isEqualTo(new Detection(RowBatch.UNSTATED_CHIP, read.row.source(), 1, 2, 5e6f, 5e5f, 0));
    Map.of(
            "mjd,band,RA (B1950),dec,flux,fluxErr", "equinox 'B1950'",
            "mjd,band,ra [rad],dec,flux,fluxErr", "'dec' has no unit",
            "\u001b[1mchip,mjd,band,ra,dec,flux,fluxErr", "colour codes",
            "# %ECSV 1.0\n# datatype: [{name: RA, unit: rad}]\nra,dec,flux,fluxErr",
                "not describe the column 'ra'",
            "mjd,band,ra,dec [h],flux,fluxErr", "is in 'h'",
            "mjd,band,ra,dec,flux,fluxErr [mJy]", "'flux' has no unit",
            "mjd,band,ra_deg [rad],dec [rad],flux,fluxErr", "both 'rad' and 'deg'",
            "mjd_tai [UTC],band,ra,dec,flux,fluxErr", "both 'UTC' and 'TAI'",
            "#   1 ALPHA_J2000 [deg]\n#   2 DELTA_J2000 [deg]", "SExtractor")
        .forEach(
            (header, cause) ->
                assertThatThrownBy(() -> csv(header + "\n61409.25,r,1,1,1,1\n", Map.of()))
                    .hasMessageContaining(cause));
  }

  @Test
  void theUsersWordReplacesTheFiles() throws IOException {
    assertThat(
            csv("mjd,band,ra,dec,flux,fluxErr\n61409,r,1,1,5,2", Map.of(Field.FLUX, "uJy"))
                .row
                .fluxErr())
        .isEqualTo(2000f);
    assertThat(
            csv("mjd [UTC],band,ra,dec,flux,fluxErr\n61409,r,1,1,5,2", Map.of(Field.MJD, "TAI"))
                .mjd)
        .isEqualTo(61409);
    assertThatThrownBy(
            () ->
                csv(
                    "mjd,band,ra,dec,flux [mJy],fluxErr [mJy]\n61409,r,1,1,5,2",
                    Map.of(Field.FLUX, "uJy")))
        .hasMessageContaining("--unit fluxErr=");
    Mapping icrs = new Mapping(Map.of(), Map.of(Field.RA, "ICRS", Field.DEC, "ICRS"), Map.of());
    assertThat(read(DECLARED.resolve("fk4.fits.gz"), icrs).row.ra()).isEqualTo(150.125);
  }

  @Test
  void aBadCellOfATextTableIsNotAnEmptyOne() throws IOException {
    for (String file : List.of("ascii.fits", "masked.tbl")) {
      String text = Files.readString(DECLARED.resolve(file)).replace("  0.5", "faint");
      Path changed = Files.writeString(dir.resolve(file), text);
      assertThatThrownBy(() -> read(changed, Mapping.NONE)).hasMessageContaining("'faint");
    }
  }

  @Test
  void anUploadGoesThroughTheSameStep() throws IOException {
    assertThat(Samples.csv("ra,dec,flux [uJy],fluxErr\n1,1,5,2").whole().fluxErr())
        .containsExactly(2000f);
    assertThatThrownBy(() -> Samples.csv(Files.readString(DECLARED.resolve("skycoord-fk4.ecsv"))))
        .hasMessageContaining("in the frame 'fk4'");
  }

  @Test
  void anAlertPacketIsReadFromItsNestedRecord() throws IOException {
    String schema =
        """
        {"type": "record", "name": "Alert", "fields": [
          {"name": "object", "type": ["null", {"type": "record", "name": "O", "fields": [{"name": "flags", "type": "int"}]}]},
          {"name": "source", "type": {"type": "record", "name": "S", "fields": [
            {"name": "ra", "type": "double"}, {"name": "dec", "type": "double"},
            {"name": "psfFlux", "type": "float", "unit": "uJy"}, {"name": "psfFluxErr", "type": "float"},
            {"name": "midpointMjdTai", "type": %s}, {"name": "band", "type": "string"}]}},
          {"name": "previous", "type": {"type": "array", "items": "S"}}]}
        """;
    String source =
        "{\"ra\": %s, \"dec\": 2, \"psfFlux\": 3, \"psfFluxErr\": 4, \"midpointMjdTai\": 61409,"
            + " \"band\": \"r\"}";
    String alert =
        "{\"object\": {\"O\": {\"flags\": 9}}, \"source\": %s, \"previous\": [%s]}"
            .formatted(source.formatted(1), source.formatted(7));
    Read read = avro(schema.formatted("\"double\""), alert);
    assertThat(read)
        .isEqualTo(
            new Read(
                61409,
                new Detection(RowBatch.UNSTATED_CHIP, read.row.source(), 1, 2, 3000, 4000, 0)));
    assertThatThrownBy(
            () -> avro(schema.formatted("{\"type\": \"int\", \"logicalType\": \"date\"}"), alert))
        .hasMessageContaining("holds 'date'");
  }

  @ParameterizedTest
  @CsvSource({
    "obs_mjd_utc, 37",
    "obsMjdUTC, 37",
    "MJDUTC, 37",
    "UTC-MJD, 37",
    "mjd_tt, -32.184",
    "timeGps, 19",
    "mjd_tai_mid, 0",
    "detail_time, 0",
    "output, 0"
  })
  void aTimeIsInTheScaleThatItsNameSays(String name, double seconds) throws IOException {
    assertThat((named(Field.MJD, name).mjd - MJD) * 86_400).isCloseTo(seconds, within(1e-4));
  }

  @ParameterizedTest
  @CsvSource({"flux_uJy, 5e3", "FLUX_MJY, 5e6", "flux_u_Jy, 5e9", "sum_nJy, 5", "image, 5"})
  void aFluxIsInTheUnitThatItsNameSays(String name, float flux) throws IOException {
    assertThat(named(Field.FLUX, name).row.flux()).isEqualTo(flux);
  }

  @ParameterizedTest
  @CsvSource({
    "MJD, mjd_tdb, time scale 'TDB'",
    "MJD, bmjd, BARYCENTER",
    "FLUX, psf_mag, is in 'mag'",
    "FLUX, fluxPicoJy, not a known unit",
    "RA, ra_rad, has no unit",
    "RA, RA_B1950, equinox 'B1950'"
  })
  void aNameThatSaysWhatIsNotConvertedIsRefused(Field field, String name, String cause) {
    assertThatThrownBy(() -> named(field, name)).hasMessageContaining(cause);
  }

  private Read named(Field field, String name) throws IOException {
    String header = "ra,dec,flux,fluxErr,mjd,band".replaceFirst(field.label(), name);
    return read(
        Files.writeString(dir.resolve("t.csv"), header + "\n1,2,5,1," + MJD + ",r"),
        new Mapping(Map.of(field, name), Map.of(), Map.of()));
  }

  private Read avro(String schemaText, String json) throws IOException {
    Schema schema = new Schema.Parser().parse(schemaText);
    Path file = dir.resolve("alert.avro");
    try (DataFileWriter<Object> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
      out.create(schema, file.toFile());
      out.append(
          new GenericDatumReader<>(schema)
              .read(null, DecoderFactory.get().jsonDecoder(schema, json)));
    }
    return read(file, Mapping.NONE);
  }

  /** Fills the template's places, given as PLACE=text;PLACE=text. */
  private Read voTable(String parts) throws IOException {
    String text = VOTABLE;
    for (String part : parts.split(";(?=[A-Z]+=)", -1)) {
      String[] halves = part.split("=", 2);
      text = text.replace("@" + halves[0], halves[1]);
    }
    return read(
        Files.writeString(dir.resolve("t.vot"), text.replaceAll("@[A-Z]+", "")), Mapping.NONE);
  }

  private Read csv(String text, Map<Field, String> units) throws IOException {
    return read(
        Files.writeString(dir.resolve("t.csv"), text), new Mapping(Map.of(), units, Map.of()));
  }

  private static Read read(Path file, Mapping mapping) throws IOException {
    List<MeaningTest.Read> rows = MeaningTest.read(file, mapping);
    assertThat(rows).hasSize(1);
    return new Read(rows.getFirst().stamp().mjd(), rows.getFirst().row());
  }
}
