# The page's tables were cut, and its pager moved

`page-tables-are-cut`. **Found by** an independent review of the web page.

| how it showed | cause | fix |
| --- | --- | --- |
| At 1366 px a declared id was cut in mid-number | Columns were dropped by the panel's width alone | A table is measured. It closes up, and then drops its lesser columns |
| On a phone a catalogue's columns pushed Mag and Score out | Their long headings never gave way | A heading wraps after the catalogue's name, and a separation that the filter does not name is a lesser column |
| A second tap on "Next page" went back | "Previous page" appeared in its place | Both keep their places |
| A light curve had one time label | D3 may give fewer ticks than it is asked for | It is asked for more, until there are two |
| `--chips 0-120` was shown as 121 numbers | | Runs are shown as ranges |

**Cost.** Of many declared columns, the table of points shows only those that fit. The chosen alert and the downloads have all.

**Tests.** `WebPageQueriesTest.noTableIsCutByItsPanel`, `onAPhoneTheNextPageStaysUnderTheFingerAndALightCurveHasTwoTimes` and `everyViewMarksAWithdrawalAsItIsGiven`. The last now withdraws more chips.
