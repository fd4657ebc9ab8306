package skytile.sky;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class ObserverTest {
  @ParameterizedTest
  @CsvFileSource(resources = "astropy-altitudes.csv")
  void agreesWithAstropyToAnArcminute(
      double mjd, double lon, double lat, double ra, double dec, double altitude) {
    double fromZenithArcsec =
        new Observer(lon, lat).zenith(mjd).separationArcsec(Vector.of(ra, dec));
    assertThat(90 - fromZenithArcsec / 3600).isCloseTo(altitude, within(1.0 / 60));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "astropy-hours-visible.csv")
  void visibleHoursAgreeWithAstropyToThreeMinutes(
      double mjd, double lon, double lat, double ra, double dec, double least, double hours) {
    DarkHours night = new DarkHours(new Observer(lon, lat), mjd);
    assertThat(night.hoursAbove(Vector.of(ra, dec), Math.sin(Math.toRadians(least))))
        .isCloseTo(hours, within(3.0 / 60));
  }
}
