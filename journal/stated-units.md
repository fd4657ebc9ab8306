# Stated units

**The problem.** Release 4 read comments as language, to tell `# flux in uJy` from `# depth 5 uJy`. Five classes and 849 lines decided which column a word was near, and whether a clause had turned to something else.
Each fix made the next bug, in one direction or the other: see [the four fixes of one bug](bugs/unit-in-free-prose-passed-over.md). Then files from other programs found four ways past all of it, and none was about grammar. The text was simply never looked at: a zero point's keyword, a card's comment, a description with a brace, and a column `zp`.

**The decision.** A unit is stated or it is the default, and text can only make a default unsafe.

- Each format gives all its text to one `FileText`. `Doubt` is the one list of words, with the quantity that each could change.
- `Defaults` knows which quantities nothing states. `Evidence` follows the rows, and the verdict comes after the last, in `Table.scan`.
- The refusal gives the statement to add. `skytile units` makes it once for a survey.

## What it gains and costs

Release 4's own test remarks were run through both readers, above bare columns. Its parser had been tuned on them, so this is its best case. The harmless ones had realistic values, and the doubtful ones had values that settle nothing.

| wrong | release 4 | the first list | after tuning |
| --- | --- | --- | --- |
| 132 harmless remarks, refused | 0 | 14 | 13 |
| 5 remarks on the gain, refused | 5 | 0 | 0 |
| 113 doubtful remarks, passed over | 0 | 21 | 15 |

The 13 name a real unit, as `sky background in ADU` and `written 03:15 UTC` do. The 15 name none that a list could hold, as in `flux was boosted tenfold` and `mjd uses Chilean time`. Release 4 caught those only by refusing unknown words beside a column's name, which is what refused sound files.
The list was then widened until it refused all 113, with none of the 132 newly refused. Its new words are kinds of wording: factors in words, civil times, other Julian dates, and fluxes relative to a star. Both sets of remarks are now a test. The list is fitted to them, so that score says little of new wording: of 30 remarks that were then written to get past it, 26 did. Some of those now have a phrase. The rest, such as `flux * 1000` and `RA and Dec in arcsec`, have only words that sound files use too.
Bare `weight`, `luminosity`, `JD`, `reference star` and `AB system` were left out, since ordinary headers and columns have them. They count only in phrases.
In return, every place of text now counts, and the rule fits in a sentence.

## Options

| option | verdict |
| --- | --- |
| Take a clear remark as the unit | No. `# flux in uJy was converted` would be scaled by 1,000 for good |
| Refuse any comment above a bare column | No. Most catalogues have a title |
| Pass over a unit that follows a number, as in `5 uJy` | No. That is grammar again, and `1e-6 Jy` is a scale |
| Let `galactic` count only near `RA` | No, for the same reason. A few phrases such as `galactic plane` are listed as harmless instead |
| Refuse a column `zp` by its name | No. SkyPortal's layout with 31.4 in every row is sound. Such columns are read, and so are notes |
| Scan the cells of every other column | No. Names such as `Vega` and `PSR B1950+08` would refuse sound lists, and wide tables would be decoded whole |
| Split text into tokens with a regular expression | Built first. It allocated 300 MB or more for 500,000 short comments, past `HostileTablesTest`'s limit. `WordTree` walks the text in place |

**What values settle.** One `ra` between 24 and 360 rules out hours for the table, but not for a comment that has rows both above and below it, which may begin another file. Magnitudes need most fluxes above 35, because 99 stands for none.

**Wrong guesses.**

- A bare `1950` looked like a good word, until `NAXIS2 = 1950` or an exposure's id would refuse one file in a survey. It counts only beside a word such as `epoch`. FITS sums are random letters, and are skipped for the same reason.
- `AB` was on the list, and refused the sound `magsys=ab`. `zp*` would have caught `zphot`.
- A column named `sign` or `m` seemed to show a split position anywhere. Detections have signs, so such bare names count only beside the coordinate.

## The survey's units

`skytile units` is one of the ledger's declarations, so the leader refuses an upload that was read under an older one. Senders learn it with the survey's columns, in one request.

- **Nothing is converted twice.** Our senders' tables and exports state their units. Those of 4.1 do not, so Avro with our own sync marker, and a table with an export's columns, count as converted already.
- **A resend stays a 200.** The declaration keeps every earlier statement. A refused upload whose id is saved, or that has a receipt, is read under each in turn, and only the saved content can be accepted. That also lets in what an earlier release saved and the scan now refuses.
- **Choosing the units by the exposure's id lost.** It needs no trial, but a loss gives ids out again, and a new exposure would then be read under old units with no word.
- **The time in a URL stays TAI.** The contract defines it so, and senders of 4.1 could not say that theirs is converted.

**Checked with** the scripts of earlier bugs on files, watchlists and uploads: none changed its verdict, and none that was read is now refused. Three on the watcher fail on 4.1.0 too, since they write no seals. Of 63 variants of a ZTF table, none was misread. One showed that a units row with only dashes was refused, which is mended.

**Not done.** Chips are compared under earlier units only while the saved exposure's file is held. `ingest` reads all its files under today's units first, so a saved file that is unreadable under them needs `--unit`.

## Later headers

With the scan in and the parsers of remarks out, the package had grown, from 11,128 lines to about 11,400. Three more classes read comments, to tell a later header from a remark, and then to decide whether a header in other words meant the same.
The second question is gone: a line that could be a header must repeat the first, but for letter case, separators, numbering and the default units. `LaterHeaders` alone now does that.
Every input that the tests had as refused still is. These were read and are now refused among rows: a header that renames a column that is not read, one in other words (`ra in deg, signal to noise`), and a remark that is mostly names (`ra, dec, flux, fluxErr are recalibrated`).
A flatter rule lost: refusing any comment that names all the measurements would refuse `# dec > 0, ra > 180` in a watchlist.

**The package did not get smaller:** it has 11,122 lines. Some 1,300 lines that read comments went. As many came for the scan in seven formats, split positions, UCDs and the survey's units. The rest is mostly the formats' readers. The next to go would be the guesses from names: `ColumnPairs`, `NameHints` and `TableChoice`.
