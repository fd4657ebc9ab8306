# astropy-apparent-frames-are-read-as-icrs

**Found by** an independent test of clients. A table in CIRS or TETE was read as ICRS.

**Cause.** `frame` is as often an image's number or kind, so only listed values counted, and the list was short.

**Fix.** The list has Astropy's other frames, except the LSR ones, whose positions are those of ICRS. Refusing every unknown word would refuse `FRAME = 'science'`.

**Test.** `MeaningTest`.
