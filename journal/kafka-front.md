# The nodes answer Kafka's consumers

The publisher keeps an exact copy of the alerts in a system that it does not control. That took 6,944 lines and gave 59 bugs. The front that is to replace it stores no alert:
`publish.offsets` numbers them, `publish.topic` reads them through `publish.pull`, and `serve.kafka` speaks the protocol. Only its tests start it so far.
