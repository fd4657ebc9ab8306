package skytile.table;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * A list of words and phrases, to be found in any text with no allocation. Letter case does not
 * matter, but for a single letter. A word also ends at a digit or a hump, as in B1950 and magZp.
 */
final class WordTree<T> {
  /** Takes what a phrase stands for, and where it is in the text. */
  interface Visitor<T> {
    void found(T meaning, String text, int from, int to);
  }

  /** Words that lie further apart make no phrase. */
  private static final int MAX_GAP = 16;

  private record Phrase<T>(T meaning, boolean beginsAWord, boolean endsAWord) {}

  private record Node<T>(Int2ObjectMap<Node<T>> next, List<Phrase<T>> phrases) {}

  private final Node<T> root = new Node<>(new Int2ObjectOpenHashMap<>(), List.of());

  /** The phrase is in lower case. A space is any gap, and a star at either end any letters. */
  void put(String phrase, T meaning) {
    Node<T> node = root;
    for (char letter : StringUtils.strip(phrase, "*").toCharArray()) {
      node =
          node.next.computeIfAbsent(
              letter, _ -> new Node<T>(new Int2ObjectArrayMap<>(), new ArrayList<>()));
    }
    node.phrases.add(new Phrase<>(meaning, !phrase.startsWith("*"), !phrase.endsWith("*")));
  }

  /**
   * Shows the visitor each phrase that begins here. Returns the furthest end, or else the start.
   */
  int find(String text, int from, Visitor<T> visitor) {
    return follow(
        root.next.get(Character.toLowerCase(text.charAt(from))), text, from, from + 1, visitor);
  }

  private int follow(@Nullable Node<T> node, String text, int from, int at, Visitor<T> visitor) {
    if (node == null) {
      return from;
    }
    int end = from;
    for (int each = 0; each < node.phrases.size(); each++) {
      Phrase<T> phrase = node.phrases.get(each);
      if ((!phrase.beginsAWord || begins(text, from))
          && (!phrase.endsAWord || ends(text, at))
          && (at > from + 1 || !Character.isUpperCase(text.charAt(from)))) {
        visitor.found(phrase.meaning, text, from, at);
        end = at;
      }
    }
    if (at < text.length() && text.charAt(at) != ' ') {
      Node<T> next = node.next.get(Character.toLowerCase(text.charAt(at)));
      end = Math.max(end, follow(next, text, from, at + 1, visitor));
    }
    Node<T> afterAGap = node.next.get(' ');
    if (afterAGap != null && ends(text, at)) {
      int word = at;
      while (word < Math.min(text.length(), at + MAX_GAP) && !isInAWord(text, word)) {
        word++;
      }
      end = Math.max(end, follow(afterAGap, text, from, word, visitor));
    }
    return end;
  }

  private static boolean begins(String text, int at) {
    return !isInAWord(text, at - 1) || !isInAWord(text, at) || isAHump(text, at);
  }

  private static boolean ends(String text, int at) {
    return !isInAWord(text, at) || (isInAWord(text, at - 1) && isAHump(text, at));
  }

  private static boolean isAHump(String text, int at) {
    char before = text.charAt(at - 1);
    char next = text.charAt(at);
    return Character.isDigit(before) != Character.isDigit(next)
        || (Character.isLowerCase(before) && Character.isUpperCase(next));
  }

  static boolean isInAWord(String text, int at) {
    return at >= 0 && at < text.length() && Character.isLetterOrDigit(text.charAt(at));
  }
}
