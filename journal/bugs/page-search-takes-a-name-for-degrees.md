# page-search-takes-a-name-for-degrees

**Found by** a reading of the page's search. For the blazar `0235+16` it showed the sky at RA 235°, though the name means 2 h 35 min of B1950.

**Cause.** Any number up to 360 was taken for degrees, however many digits it had.

**Fix.** An angle with four digits before its point is refused. Converting it lost, since such a name is only good to a degree and the search finds objects within arcseconds.

**Test.** `WebPageTest.coordinatesAreReadAsPapersPrintThem`.
