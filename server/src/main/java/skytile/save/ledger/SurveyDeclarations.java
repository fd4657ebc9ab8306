package skytile.save.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a survey has declared: small documents, each under a kind and a name. Every copy of the
 * {@link Outlook} has them all, so they are bounded.
 *
 * @param changes oldest first: all that stand, and the newest of the removals and of those that
 *     were replaced
 */
public record SurveyDeclarations(List<LoggedDeclaration> changes) {
  public static final SurveyDeclarations NONE = new SurveyDeclarations(List.of());

  private static final Set<String> OF_SUBSCRIBERS = Set.of(Notices.GROUP, Notices.TOPIC);

  static final int MAX_CHARS = 256 << 10;
  static final int MAX_STANDING_CHARS = 4 << 20;

  /** It has room for the longest, so the last change is always kept. */
  static final int MAX_PAST_CHARS = 2 * MAX_CHARS;

  /** The number of the last change, or 0. Within one timeline it tells which copy is newer. */
  public long last() {
    return changes.isEmpty() ? 0 : changes.getLast().number();
  }

  /** Tells these from any others, also from those that a fork gave the same numbers. */
  public long mark() {
    return changes.stream()
        .flatMap(it -> Stream.of(it.kind(), it.name(), it.document().orElse("")))
        .mapToLong(String::hashCode)
        .reduce(last(), (mark, next) -> 1_000_003 * mark + next);
  }

  /** The same, of those that bear on how an upload is read. No subscriber can change it. */
  public long markForUploads() {
    return new SurveyDeclarations(
            standing().stream().filter(it -> !OF_SUBSCRIBERS.contains(it.kind())).toList())
        .mark();
  }

  /** The one that stands under this name. */
  public Optional<LoggedDeclaration> find(String kind, String name) {
    return changes.reversed().stream()
        .filter(it -> it.isOf(kind, name))
        .findFirst()
        .filter(it -> it.document().isPresent());
  }

  /** All that stand of this kind, oldest first. */
  public List<LoggedDeclaration> of(String kind) {
    return standing().stream().filter(it -> it.kind().equals(kind)).toList();
  }

  private List<LoggedDeclaration> standing() {
    Set<List<String>> seen = new HashSet<>();
    List<LoggedDeclaration> standing = new ArrayList<>();
    for (LoggedDeclaration change : changes.reversed()) {
      if (seen.add(List.of(change.kind(), change.name())) && change.document().isPresent()) {
        standing.add(change);
      }
    }
    return standing.reversed();
  }

  /** Why there is no room for this change. */
  Optional<String> objection(LoggedDeclaration next) {
    if (next.chars() > MAX_CHARS) {
      return Optional.of(
          "this declaration takes %s characters, and one may take at most %s"
              .formatted(next.chars(), MAX_CHARS));
    }
    int chars = plus(next).standing().stream().mapToInt(LoggedDeclaration::chars).sum();
    return Optional.of(
            "the survey's declarations would take %s characters, and may take at most %s; remove some"
                .formatted(chars, MAX_STANDING_CHARS))
        .filter(_ -> chars > MAX_STANDING_CHARS);
  }

  /** The past is forgotten oldest first, so a removal outlasts the document that it removed. */
  SurveyDeclarations plus(LoggedDeclaration next) {
    List<LoggedDeclaration> all = Stream.concat(changes.stream(), Stream.of(next)).toList();
    Set<LoggedDeclaration> standing = Set.copyOf(new SurveyDeclarations(all).standing());
    List<LoggedDeclaration> kept = new ArrayList<>();
    int pastChars = 0;
    for (LoggedDeclaration change : all.reversed()) {
      if (!standing.contains(change)) {
        pastChars += change.chars();
      }
      if (standing.contains(change) || pastChars <= MAX_PAST_CHARS) {
        kept.add(change);
      }
    }
    return new SurveyDeclarations(List.copyOf(kept.reversed()));
  }
}
