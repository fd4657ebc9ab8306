package skytile.table.votable;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamConstants;
import org.jspecify.annotations.Nullable;
import skytile.table.FileText;
import skytile.table.ReadBudget;

/** An element of a VOTable with its attributes and children, but without any rows. */
record VoElement(String tag, Map<String, String> attributes, List<VoElement> children) {
  /** What a name or value takes beside its letters, here and in the parser's table of names. */
  private static final int TEXT_BYTES = 128;

  /** Reads the whole document, so that one which is cut short is refused before any row is used. */
  static VoElement parse(MemorySegment document, FileText text, ReadBudget budget) {
    XmlCursor xml = new XmlCursor(document);
    List<VoElement> open = new ArrayList<>(List.of(new VoElement("", Map.of(), new ArrayList<>())));
    // The parser gives one text in pieces, which may end within a word.
    StringBuilder pieces = new StringBuilder();
    for (int event; (event = xml.next()) != XMLStreamConstants.END_DOCUMENT; ) {
      if (event != XMLStreamConstants.CHARACTERS && !pieces.isEmpty()) {
        text.add(pieces.toString());
        pieces.setLength(0);
      }
      if (event == XMLStreamConstants.START_ELEMENT) {
        budget.spend(cost(xml));
        if (!isRowOrCell(xml)) {
          VoElement element = new VoElement(xml.getLocalName(), attributes(xml), new ArrayList<>());
          text.add(element.freeText());
          open.getLast().children.add(element);
          open.add(element);
          if (element.tag.equals("FIELD")) {
            text.speakOf(element.attribute("name"));
          }
        }
      } else if (event == XMLStreamConstants.END_ELEMENT && !isRowOrCell(xml)) {
        if (open.removeLast().tag.equals("FIELD")) {
          text.speakOf("");
        }
      } else if (event == XMLStreamConstants.CHARACTERS && !open.getLast().holdsRows()) {
        budget.spend(8L * xml.getTextLength());
        pieces.append(xml.getText());
      } else if (event == XMLStreamConstants.COMMENT) {
        text.add(xml.getText());
      } else if (event == XMLStreamConstants.PROCESSING_INSTRUCTION) {
        budget.spend(cost(xml.getPITarget()));
      }
    }
    return open.getFirst();
  }

  private boolean holdsRows() {
    return tag.equals("TABLEDATA") || tag.equals("STREAM");
  }

  /** A field's attributes are its title and declarations. */
  private String freeText() {
    return tag.equals("FIELD")
        ? ""
        : attribute("name") + ": " + attribute("value") + " " + attribute("unit");
  }

  private static boolean isRowOrCell(XmlCursor xml) {
    return xml.getLocalName().equals("TD") || xml.getLocalName().equals("TR");
  }

  private static long cost(XmlCursor xml) {
    long bytes = isRowOrCell(xml) ? 0 : cost(xml.getPrefix()) + cost(xml.getLocalName());
    for (int at = 0; at < xml.getAttributeCount(); at++) {
      bytes += cost(xml.getAttributeLocalName(at)) + cost(xml.getAttributeValue(at));
    }
    for (int at = 0; at < xml.getNamespaceCount(); at++) {
      bytes += cost(xml.getNamespacePrefix(at)) + cost(xml.getNamespaceURI(at));
    }
    return bytes;
  }

  private static long cost(@Nullable String text) {
    return TEXT_BYTES + (text == null ? 0 : 8L * text.length());
  }

  private static Map<String, String> attributes(XmlCursor xml) {
    Map<String, String> attributes = new HashMap<>();
    for (int at = 0; at < xml.getAttributeCount(); at++) {
      attributes.put(xml.getAttributeLocalName(at), xml.getAttributeValue(at).strip());
    }
    return attributes;
  }

  /** Empty if there is none. */
  String attribute(String name) {
    return attributes.getOrDefault(name, "");
  }

  Stream<VoElement> children(String tag) {
    return children.stream().filter(child -> child.tag.equals(tag));
  }

  /** This element and all within it, in the document's order. */
  List<VoElement> all() {
    List<VoElement> all = new ArrayList<>();
    addTo(all);
    return all;
  }

  private void addTo(List<VoElement> all) {
    all.add(this);
    children.forEach(child -> child.addTo(all));
  }
}
