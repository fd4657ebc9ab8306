# Consumers of a JSON topic ended one node after another

`json-topic-with-own-columns-stops-nodes`. **Fixed. Found by** an independent test of the limits.

**How it showed.** After 128 columns with long names were declared, three consumers of one alert with 18,000 older detections ended two nodes of 1 GiB in 8 s.

**The cause.** A line was taken to be five times its Avro. A null is one byte in Avro and its whole name in JSON, so this line had 165 MB where 15 were reserved. It was made in one growing array, and then copied twice.

**The fix.** `AlertJson.mostBytes` is a true bound, which follows from the schema. A fetch reserves that, or the limit on one alert if that is less. The line is written in pieces, and given up as soon as it passes the limit, which is then `MESSAGE_TOO_LARGE`. What was not used is given back at once. The limit is now on a line's real length, so some usual alerts that the guess refused are served.

**What it costs.** The bound is about twice the length of a usual line, so a full answer may end one alert sooner. A consumer that keeps asking for a line that is too large has it begun again each time.

**Test.** `ValueFormatTest` holds the bound and the limit against random schemas and alerts.
