"""CLIENT BROKERS TOPIC GROUP: writes records as kcat's "%p %o %k%R%s" does, until SIGTERM.

The timeouts are the stock ones, but for aiokafka's, which has the manual's.
"""

import asyncio
import signal
import sys

client, brokers, topic, group = sys.argv[1:]
signals = []
signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
PYTHONS = {
    "bootstrap_servers": brokers.split(","),
    "group_id": group,
    "auto_offset_reset": "earliest",
}


def write(partition, offset, key, value):
    size = len(value).to_bytes(4, "big")
    sys.stdout.buffer.write(b"%d %d %b%b%b" % (partition, offset, key, size, value))
    sys.stdout.buffer.flush()


def librdkafka():
    from confluent_kafka import Consumer

    consumer = Consumer(
        {
            "bootstrap.servers": brokers,
            "group.id": group,
            "auto.offset.reset": "earliest",
        }
    )
    consumer.subscribe([topic])
    while not signals:
        if (it := consumer.poll(0.2)) is not None and not it.error():
            write(it.partition(), it.offset(), it.key(), it.value())
    consumer.close()


def kafka_python():
    from kafka import KafkaConsumer

    # It gives up at its start if a node that has skipped its warm-up takes 2 s to load classes.
    consumer = KafkaConsumer(topic, **PYTHONS, api_version_auto_timeout_ms=30_000)
    while not signals:
        for records in consumer.poll(200).values():
            for it in records:
                write(it.partition, it.offset, it.key, it.value)
    consumer.close()


async def aiokafka():
    from aiokafka import AIOKafkaConsumer

    timeouts = {"request_timeout_ms": 5000, "metadata_max_age_ms": 5000}
    async with AIOKafkaConsumer(topic, **PYTHONS, **timeouts) as consumer:
        while not signals:
            for records in (await consumer.getmany(timeout_ms=200)).values():
                for it in records:
                    write(it.partition, it.offset, it.key, it.value)


{
    "librdkafka": librdkafka,
    "kafka-python": kafka_python,
    "aiokafka": lambda: asyncio.run(aiokafka()),
}[client]()
