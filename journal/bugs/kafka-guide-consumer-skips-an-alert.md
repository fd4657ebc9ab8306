# The guide's Kafka consumer lost an alert whenever its registry failed

**Found by** two independent tests that ran the manual's consumer as a program, under a supervisor, while a node hung or was down.

**How it showed.** The program ended with `ValueDeserializationError`, and its next start began one alert later. Thirty starts lost thirty alerts. The brokers and two nodes were sound.

**Cause.** The page named one node as the schema registry, with no time limit, and left librdkafka to store offsets. It stores one as `poll` takes the record, before the
deserializer asks for the schema, and commits it on a timer or at `close`. No test ran that page.

**Fix.** The consumer names every node, gives up on one after 5 s, and stores an offset only once the alert is handled. More registries alone would have hidden the loss
until all were down, as in an upgrade. The TOM's recipe stored its offsets rightly, but had the same single registry, and would have hung on a frozen node.

**Cost.** A program that was copied from the old page still has the fault: no server can mend that.

**Test.** `test_recipes.py` runs the page's own text with no registry, and then with a node killed, and must get every alert. The TOM's recipe runs beside a frozen node.
