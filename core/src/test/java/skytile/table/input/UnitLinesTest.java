package skytile.table.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.table.input.Samples.csv;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.table.Binding;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.world.BadInput;

/** A line of units is used or refused. Bad rows are skipped here, so it may not pass for one. */
class UnitLinesTest {
  private static final int SEEDS = 600;
  private static final List<String> OTHER_UNITS =
      List.of("pix", "km/s", "K", "mag", "arcsec", "mJy", "1e-17erg/s");

  /** Files in a random layout, whose only row has the flux 3. */
  private static final class Layout {
    final Random random;
    final String separator;
    final String beforeNames;
    final String beforeUnits;
    final List<String> names = new ArrayList<>(List.of("ra", "dec", "flux", "fluxErr", "flags"));

    Layout(int seed) {
      random = new Random(seed * 7919L);
      separator = oneOf(List.of(",", ", ", ";", "\t", "|", " ", "  "));
      beforeNames = oneOf(List.of("", "# "));
      beforeUnits = oneOf(List.of("", "#", "# ", "# units: "));
      IntStream.range(0, oneOf(List.of(0, 2, 40))).forEach(n -> names.add("other" + n));
      Collections.shuffle(names, random);
    }

    <T> T oneOf(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    boolean isSpaced() {
      return separator.startsWith(" ");
    }

    String header() {
      return beforeNames + line(name -> name);
    }

    String units(String flux) {
      return units(flux, oneOf(isSpaced() ? List.of("-", "--") : List.of("", "-", "NA")));
    }

    String units(String flux, String none) {
      String form = oneOf(List.of("%s", "[%s]", "(%s)"));
      Map<String, String> own = Map.of("ra", "deg", "dec", "deg", "flux", flux, "fluxErr", flux);
      return beforeUnits
          + line(
              name ->
                  own.containsKey(name)
                      ? form.formatted(own.get(name))
                      : name.equals("flags") || random.nextBoolean() ? none : oneOf(OTHER_UNITS));
    }

    String row() {
      return line(name -> name.startsWith("flux") ? "3" : name.equals("flags") ? "1" : "1.5");
    }

    private String line(UnaryOperator<String> cell) {
      return names.stream().map(cell).collect(Collectors.joining(separator)) + "\n";
    }
  }

  @Test
  void theLineBelowTheHeaderIsUsed() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Layout file = new Layout(seed);
      String text = file.header() + file.units("uJy") + file.row();
      assertThat(csv(text).whole().flux()).as(text).containsExactly(3000);
      assertThat(csv(text).whole().fluxErr()).as(text).containsExactly(3000);
      refused(file.header() + file.units("mag") + file.row(), "'mag'");
    }
  }

  @Test
  void aLineOfDashesGivesNoUnit() {
    assertThat(csv("n,ra,dec,flux,fluxErr\n,-,-,-,-\nA,1,2,3,4\n").whole().flux())
        .containsExactly(3);
    assertThatThrownBy(() -> cones("name,ra,dec\nA,-,-\nB,1,2\n")).hasMessageContaining("row 1");
  }

  @Test
  void aTimeInMjdAndAFactorInBracketsAreUnitsToo() {
    for (String units :
        List.of(
            "deg deg uJy uJy MJD",
            "[deg] [deg] [uJy] [uJy] [MJD]",
            "deg,deg,uJy,uJy,mjd",
            "[deg] [deg] [1e-6 Jy] [1e-6 Jy] [d]")) {
      for (String separator : List.of(" ", ",")) {
        String text =
            "# ra_dec_flux_fluxErr_mjd\n# %s\n1_2_3_4_61409.5\n"
                .formatted(units)
                .replace("_", separator);
        assertThat(csv(text + text).whole().flux()).as(text).containsExactly(3000, 3000);
      }
    }
  }

  @Test
  void aTitleOrAnEcsvsMetadataMayNameTheUnitsOfOtherThings() {
    for (String above :
        List.of(
            "# Units: deg, nJy, arcsec\n",
            "# Units: positions deg, fluxes nJy, seeing arcsec\n",
            """
            # %ECSV 1.0
            # ---
            # datatype:
            # - {name: ra}
            # - {name: dec}
            # - {name: flux, unit: nJy}
            # - {name: fluxErr, unit: nJy}
            # - {name: w}
            # meta:
            #   aperture:
            #     units: arcsec
            #   original:
            #     flux: mJy
            """)) {
      assertThat(fluxes(above + "ra dec flux fluxErr w\n1 2 3 4 5\n")).as(above).containsExactly(3);
    }
    assertThat(fluxes("ra dec flux fluxErr\n# [deg J2000] [deg J2000] [nJy] [nJy]\n1 2 3 4\n"))
        .containsExactly(3);
    assertThat(cones("# Units: deg, mas, mag\nra,dec,plx,g\n1,2,3,4\n")).containsExactly(1.0, 1.0);
  }

  @Test
  void ordinaryRemarksOnColumnsAreUnderstood(@TempDir Path dir) {
    for (String remark :
        List.of(
            "Targets for tonight, sorted by RA",
            "sorted by RA, brightest first",
            "RA and Dec from Gaia DR3",
            "Gaia DR3 RA/Dec (J2000)",
            "ra, dec in decimal degrees (ICRS)",
            "RA [deg], Dec [deg], flux [nJy]",
            "flux: PSF flux in nJy",
            "flux in nJy in the r band",
            "Field centre: RA=150.1, Dec=-2.2",
            "COSMOS RA 10:00:28.6 Dec +02:12:21",
            "written Sat Dec 5 03:15:00 2026",
            "night of 5 Dec",
            "exported 05-Dec-2026",
            "MJD 61409.25",
            "MJD-OBS = 61409.25",
            "MJD range 61400-61410",
            "mjd is the middle of the exposure in TAI",
            "flux > 500",
            "PSF flux photometry",
            "Nov-Dec campaign",
            "ZP = 31.4",
            "approximate RA and Dec",
            "flux is empty if unmeasured",
            "SELECT ra, dec FROM gaiadr3.gaia_source WHERE dec > -30",
            "python detect.py --ra 150.1 --dec 2.2",
            "from /data/flux/night3/ra.csv",
            "Difference flux catalogue, night 3",
            "a flux-limited sample",
            "Right ascension of the source",
            "Description: ra and dec in degrees",
            "fluxErr is the 1-sigma error of flux",
            "flux may be negative",
            "Note: RA and Dec are J2000")) {
      String text = "# " + remark + "\nra,dec,flux,fluxErr,mjd\n1,2,3,4,61409\n";
      assertThatCode(() -> assertThat(fluxesOfFile(dir, text, Mapping.NONE)).containsExactly(3.0))
          .as(remark)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aHeaderBeyondItsLimitIsRefusedForThat() {
    for (String above :
        List.of(
            "# note\n".repeat(5000),
            "# " + "x".repeat(200_000) + "\n",
            "\\ note\n".repeat(30_000),
            "# %ECSV 1.0\n# datatype: [{name: ra}, {name: dec}]\n# meta:\n"
                + "# - a: b\n".repeat(20_000))) {
      assertThatThrownBy(() -> cones(above + "ra dec\n1 2\n")).hasMessageContaining("128 KiB");
    }
  }

  @Test
  void commentsThatListColumnsCountTowardsTheLimit() {
    for (String comment : List.of("#1 ra[deg]\n", "#1 ra:[deg]\n")) {
      String text = "ra,dec\n" + comment.repeat((16 << 20) / comment.length());
      assertThatThrownBy(() -> cones(text)).isInstanceOf(BadInput.TooLarge.class);
    }
  }

  @Test
  void theUsualUnitsAreReadInOtherSpellings() {
    for (String units :
        List.of(
            "(deg.),(deg.),(nJy),(nJy),...",
            "deg (J2000),deg (ICRS),nanoJansky,nanoJansky,-----",
            "decimal degrees,Decimal degrees,njy,nanojanskys,d")) {
      String text = "ra,dec,flux,fluxErr,mjd\n# %s\n1,2,3,4,61409.5\n".formatted(units);
      assertThat(csv(text).whole().flux()).as(text).containsExactly(3);
    }
    assertThat(fluxes("ra,dec,flux,fluxErr\n# deg,deg,microJansky,microJanskys\n1,2,3,4\n"))
        .containsExactly(3000);
    refused("ra,dec,flux,fluxErr\n# deg (B1950),deg (B1950),nJy,nJy\n1,2,3,4\n", "B1950");
  }

  @Test
  void aCommentThatStatesAnotherUnitIsRefusedAboveAndBelowTheHeader() {
    for (String stated :
        List.of(
            "Units: deg deg UNIT UNIT",
            "units: ra=deg, dec=deg, flux=UNIT, fluxErr=UNIT",
            "positions in deg; flux in UNIT.",
            "flux: UNIT",
            "1 ra  Right ascension [deg]\n# 2 dec  Declination [deg]\n# 3 flux  PSF flux [UNIT]\n"
                + "# 4 fluxErr  Its error [UNIT]")) {
      for (String file :
          List.of(
              "# STATED\nra dec flux fluxErr w\n1 2 3 4 5\n",
              "ra dec flux fluxErr w\n# STATED\n1 2 3 4 5\n")) {
        String text = file.replace("STATED", stated);
        refused(text.replace("UNIT", "uJy"), "flux[nJy]");
        assertThat(fluxes(text.replace("UNIT", "nJy"))).as(text).containsExactly(3);
      }
    }
  }

  @Test
  void aLineThatLeavesColumnsOutIsRefusedIfItWouldMatter() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Layout file = new Layout(seed);
      if (file.isSpaced()) {
        refused(file.header() + file.units("uJy", "") + file.row(), "");
      }
    }
    refused("id,ra,dec,flux,fluxErr\n# deg deg uJy uJy\n0,1,2,3,4\n", "flux[nJy]");
    refused("id ra dec flux fluxErr\n# h deg nJy nJy\n0 1 2 3 4\n", "ra[deg]");
    refused("ra,dec,flux,fluxErr\n# Units: uJy\n1,2,3,4\n", "flux[nJy]");
    assertThat(fluxes("id ra dec flux fluxErr w\n# deg deg nJy nJy arcsec\n0 1 2 3 4 5\n"))
        .containsExactly(3);
  }

  @Test
  void aLineElsewhereIsRefusedIfItDiffers() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Layout file = new Layout(seed);
      refused(file.units("uJy") + file.header() + file.row(), "line 1");
      refused(file.header() + "# night 2\n" + file.units("uJy") + file.row(), "line 3: it gives");
      refused(file.header() + file.row() + file.units("uJy") + file.row(), "line 3: it gives");
    }
  }

  @Test
  void joinedFilesMustHaveTheSameUnits() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Layout file = new Layout(seed);
      String plain = file.header() + file.row();
      String micro = file.header() + file.units("uJy") + file.row();
      String nano = file.header() + file.units("nJy") + file.row();
      assertThat(fluxes(micro + micro)).as(micro).containsExactly(3000, 3000);
      assertThat(fluxes(nano + plain + nano)).as(nano).containsExactly(3, 3, 3);
      refused(micro + plain, "line 4");
      refused(plain + micro, "line 4");
      refused(micro + nano, "line ");
    }
  }

  @Test
  void aLongJoinedFileIsJudgedAsAShortOneIs() {
    String text =
        IntStream.range(0, 20_000)
            .mapToObj(
                n -> "# ra dec flux fluxErr\n# deg deg uJy uJy\n%s 2 3 4\n".formatted(n / 100.0))
            .collect(Collectors.joining());
    assertThat(csv(text).whole().flux()).hasSize(20_000).containsOnly(3000);
    refused(text + "# ra dec flux fluxErr\n1 2 3 4\n", "line 60001");
  }

  @Test
  void aTableWithoutUnitsMayNotFollowAnEcsvOrViziersTableWithThem() {
    String ecsv =
        """
        # %ECSV 1.0
        # ---
        # datatype:
        # - {name: ra}
        # - {name: dec}
        # - name: flux
        #   unit: uJy
        # - {name: fluxErr, unit: uJy}
        ra dec flux fluxErr
        1 2 3 4
        """;
    assertThat(fluxes(ecsv)).containsExactly(3000);
    refused(ecsv + "ra dec flux fluxErr\n5 6 7 8\n", "line 11");
    refused(ecsv + "# RA,DEC,FLUX,FLUXERR\n5 6 7 8\n", "line 11");
    String vizier = "ra;dec;flux;fluxErr\ndeg;deg;uJy;uJy\n---;---;---;---\n1;2;3;4\n";
    assertThat(fluxes(vizier + vizier)).containsExactly(3000, 3000);
    refused(vizier + "ra;dec;flux;fluxErr\n5;6;7;8\n", "line 5");
  }

  @Test
  void namesThatEndWithAnotherUnitAreALaterHeader() {
    String file = "# ra dec flux fluxErr\n1 2 3 4\n# ra dec flux fluxErr in uJy\n5 6 7 8\n";
    refused(file, "line 3: it names");
  }

  @Test
  void aHeaderWhoseNamesAreUnitsIsNoLineOfUnits(@TempDir Path dir) throws IOException {
    Mapping atlas =
        new Mapping(Map.of(Field.FLUX, "uJy", Field.FLUX_ERR, "duJy"), Map.of(), Map.of());
    String table = "MJD uJy duJy F RA Dec\n61409.25 3 4 r 1 2\n";
    for (String text : List.of(table, "###" + table + "###" + table)) {
      assertThat(fluxesOfFile(dir, text, atlas)).as(text).containsOnly(3000.0);
    }
  }

  @Test
  void aWatchlistHeedsTheUnitsOfTheColumnsThatItReads() {
    assertThat(cones("name,ra,dec,radius\n,h,deg,arcmin\na,1,2,3\n")).containsExactly(15.0, 180.0);
    assertThat(cones("name,ra,dec\nh,1,1\n")).containsExactly(1.0, 1.0);
    assertThat(cones("name ra dec flux\n# deg deg uJy\na 1 2 3\n")).containsExactly(1.0, 1.0);
    assertThatThrownBy(() -> cones("name ra dec radius\n# deg deg arcmin\na 1 2 3\n"))
        .hasMessageContaining("radius[arcsec]");
  }

  static List<Double> fluxesOfFile(Path dir, String text, Mapping mapping) throws IOException {
    List<Double> fluxes = new ArrayList<>();
    TableFile.read(
        Files.writeString(dir.resolve("table.txt"), text),
        mapping,
        (_, read) -> {
          Binding binding = Binding.ofFile(read, mapping, Map.of());
          read.scan(binding.newRow(), row -> fluxes.add(binding.real(row, Field.FLUX)));
        });
    return fluxes;
  }

  private static List<Double> cones(String text) {
    List<Double> read = new ArrayList<>();
    WatchlistReader.read(
        text.getBytes(UTF_8),
        OptionalDouble.of(1),
        true,
        9,
        (ra, _, radius, _) -> read.addAll(List.of(ra, radius)));
    return read;
  }

  private static float[] fluxes(String text) {
    return csv(text).exposure().flux();
  }

  private static void refused(String text, String cause) {
    assertThatThrownBy(() -> csv(text), "%s", text.substring(0, Math.min(2000, text.length())))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(cause);
  }
}
