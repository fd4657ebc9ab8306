package skytile.table;

import java.util.List;
import java.util.stream.Stream;

/**
 * The {@link SurveyUnits} of a survey, as text. This is stored, so no component may be renamed.
 *
 * @param stated those of a new exposure, or empty
 * @param earlier all others that a saved exposure may have been read under, the latest first
 */
public record UnitsHistory(String stated, List<String> earlier) {
  public static final UnitsHistory NONE = new UnitsHistory("", List.of());

  public UnitsHistory then(SurveyUnits next) {
    String text = next.toString();
    return new UnitsHistory(
        text,
        Stream.concat(Stream.of(stated), earlier.stream()).filter(it -> !it.equals(text)).toList());
  }

  /** Tells those of a new exposure from any others that the survey may state. */
  public String mark() {
    return Integer.toHexString(stated.hashCode());
  }

  /** The mapping for a new exposure. */
  public Mapping applyTo(Mapping mapping) {
    return applyTo(mapping, false);
  }

  /** The same, or else the one of a node of release 5.0. */
  public Mapping applyTo(Mapping mapping, boolean asInRelease50) {
    SurveyUnits units = SurveyUnits.parse(stated);
    return mapping.with(asInRelease50 ? units.asInRelease50() : units);
  }

  /** All that a saved exposure may have been read under, the latest first. */
  public List<Mapping> resendMappings(Mapping mapping) {
    return Stream.concat(
            Stream.of(applyTo(mapping).ignoringRemarks()), earlierMappings(mapping).stream())
        .toList();
  }

  /** Those for a resend. Its text raises no doubt, since its saved content shows what is right. */
  public List<Mapping> earlierMappings(Mapping mapping) {
    Stream<SurveyUnits> ofRelease50 =
        Stream.concat(Stream.of(stated), earlier.stream())
            .map(it -> SurveyUnits.parse(it).asInRelease50());
    return Stream.concat(earlier.stream().map(SurveyUnits::parse), ofRelease50)
        .map(mapping.ignoringRemarks()::with)
        .toList();
  }
}
