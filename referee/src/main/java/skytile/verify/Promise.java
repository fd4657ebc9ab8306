package skytile.verify;

/** What the system promises, as far as a client can see it. */
public enum Promise {
  SAVED("an acknowledged exposure or order is saved, and a refused one is not"),
  ONE_ALERT("every saved detection yields exactly one alert, with its id and its values"),
  ONE_OBJECT("every detection belongs to the one object that the association rule gives"),
  HISTORY("a history holds every earlier detection of its object, and nothing else"),
  SUMMARY("a summary counts each exposure once, by its primary detection, from recipe 3 on"),
  LAST_LIMIT("limits are the exposures that covered an object and missed it; alerts have the last"),
  WITHDRAWAL("later alerts and look-ups mark just the detections that are withdrawn"),
  COLUMNS("alerts have the declared columns, with the values that were sent"),
  ORDER("alerts come in order of exposure, object and id"),
  REDELIVERY("any redelivery is byte-identical"),
  LATENCY("99% of alerts come within 60 s of acknowledgment");

  private final String words;

  Promise(String words) {
    this.words = words;
  }

  public String words() {
    return words;
  }
}
