# later-header-with-a-worded-column-misread

**Found by** an independent test of [the fix for remarks](ordinary-files-newly-refused.md). Below rows, `# dec,ra,flux,fluxErr,signal to noise` passed as a remark, so ra and dec were swapped. So did `flux in uJy`, and quoted or numbered names.

**Cause.** One little word or aside in any cell made the whole comment a remark. Quotes and numbers hid the names.

**Fix.** Quotes and numbering are taken off first. `WordedHeader` then judges a comment with a cell for each column, two of which name one, cell by cell. Below a row, each known column must keep its name and unit, with only harmless words beside them. Just below the header, where columns are often explained, only another unit or a coordinate in the wrong place counts.

**Cost.** A remark among the rows that has that form, such as `# ra (centroid fit), dec, flux, its error`, is refused. A comment that is judged takes one more pass for each separator.

**Tests.** `TextRowsTest.aLaterHeaderWithWordedQuotedOrNumberedNamesIsRefusedIfItsMeaningDiffers`, which is seeded, and `aRemarkMayExplainEachColumn`.
