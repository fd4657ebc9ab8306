package skytile.alert;

/**
 * Light alerts, and for each the range of bytes that holds its history's records. That of a {@link
 * LongHistory} is empty.
 */
public record AlertsApart(Alerts light, byte[] records, int[] starts, int[] ends) {}
