/**
 * Reads tables that are text: CSV with any separator, ECSV, IPAC and what VizieR saves. It finds
 * the header among comments and titles, and refuses a line that might be either a row or a remark.
 */
package skytile.table.text;
