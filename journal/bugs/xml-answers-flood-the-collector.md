# xml-answers-flood-the-collector

**Found** by `bench-floods`, where `tap-schema` delayed a live subscriber more than any other query. The node's log of safepoints had 81 pauses for 4,800 answers, nearly all collections within 12 s.

**Cause.** In JDK 25 a `BufferedWriter` without a size grows to 8,192 characters by just what each write needs, with a copy each time. XML is written a few characters at a time, so each VOTable or description of TAP made about 25 MB of garbage.
A collection stops every thread, whatever its niceness.

**Fix.** The buffer gets its size at once. The same flood then had 14 pauses for 15,700 answers.

**Test.** `XmlWriterTest`.
