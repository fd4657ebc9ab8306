"""CLIENT BROKERS TOPIC GROUP: writes records as kcat's "%p %o %k%R%s" does, until SIGTERM.

The timeouts are those that the manual gives.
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
    "metadata_max_age_ms": 5000,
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
            "socket.timeout.ms": 5000,
            "topic.metadata.refresh.interval.ms": 5000,
        }
    )
    consumer.subscribe([topic])
    while not signals:
        if (it := consumer.poll(0.2)) is not None and not it.error():
            write(it.partition(), it.offset(), it.key(), it.value())
    consumer.close()


def kafka_python():
    from kafka import KafkaConsumer

    timeouts = {
        "request_timeout_ms": 7000,
        "session_timeout_ms": 6000,
        "heartbeat_interval_ms": 2000,
    }
    # It gives up at its start if a node that has skipped its warm-up takes 2 s to load classes.
    consumer = KafkaConsumer(topic, **PYTHONS, **timeouts, api_version_auto_timeout_ms=30_000)
    while not signals:
        for records in consumer.poll(200).values():
            for it in records:
                write(it.partition, it.offset, it.key, it.value)
    consumer.close()


async def aiokafka():
    from aiokafka import AIOKafkaConsumer

    async with AIOKafkaConsumer(topic, **PYTHONS, request_timeout_ms=5000) as consumer:
        while not signals:
            for records in (await consumer.getmany(timeout_ms=200)).values():
                for it in records:
                    write(it.partition, it.offset, it.key, it.value)


{
    "librdkafka": librdkafka,
    "kafka-python": kafka_python,
    "aiokafka": lambda: asyncio.run(aiokafka()),
}[client]()
