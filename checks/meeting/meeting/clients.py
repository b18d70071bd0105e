"""One user's clients. Each call waits out faults, and gives the answer or raises `Refused`."""

import json
import logging
import random
import subprocess
from contextlib import suppress
from typing import Any

import psycopg
from chains.cluster import PATIENCE_S
from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import AdminClient, NewTopic

from .model import User
from .site import NotYet, Site, eventually

# The classes of SQLSTATE that a fault explains: the connection, and a node that has stopped or cannot reach the rest.
OUTAGES = ("08", "57")
QUIET = logging.getLogger("librdkafka")
QUIET.disabled = True


class Refused(Exception):
    """It has the SQLSTATE, the name of Kafka's error, or `login`, and then the message."""


class Clients:
    def __init__(self, site: Site, user: User, draw: random.Random) -> None:
        self.site, self.user, self.draw = site, user, draw
        # It outlasts upgrades and jobs, with its prepared statements.
        self.session: Any = None

    def query(self, sql: str, values: list[Any] | None = None, setting: str = "") -> list[Any]:
        return eventually(lambda: self.query_once(sql, values, setting))

    def query_once(self, sql: str, values: list[Any] | None = None, setting: str = "") -> list[Any]:
        if self.session is None or self.session.closed:
            self.session = self.connect()
        try:
            self.session.execute(f"RESET ALL; {setting}", prepare=False)
            return sorted(self.session.execute(sql, values, prepare=values is not None).fetchall())
        except psycopg.Error as error:
            if self.session.closed or (error.sqlstate or "08").startswith(OUTAGES):
                raise NotYet(f"{sql}: {error}") from error
            raise Refused(error.sqlstate, str(error)) from error

    def is_locked_out(self) -> bool:
        try:
            self.query("SELECT 1")
        except Refused as refusal:
            return bool(refusal.args[0] == "login")
        return False

    def connect(self) -> Any:
        url = f"postgresql://{self.user.name}:{self.user.password}@{self.draw.choice(self.site.ledgers)}/weir"
        try:
            return psycopg.connect(url, sslmode="verify-full", sslrootcert=str(self.site.authority), autocommit=True)
        except psycopg.OperationalError as error:
            if "password" in str(error) or "right" in str(error):
                raise Refused("login", str(error)) from error
            raise NotYet(error) from error

    def settings(self) -> dict[str, Any]:
        return {
            "bootstrap.servers": self.site.log,
            "security.protocol": "SASL_SSL",
            "ssl.ca.location": str(self.site.authority),
            "sasl.mechanism": "SCRAM-SHA-256",
            "sasl.username": self.user.name,
            "sasl.password": self.user.password,
        }

    def producer(self) -> Any:
        return Producer({**self.settings(), "enable.idempotence": True, "logger": QUIET})

    def open_both(self) -> Any:
        """Opens its session, if it may, and gives a producer that has logged in unless a fault has hindered it."""
        producer = self.producer()
        with suppress(Refused, KafkaException):
            producer.list_topics(timeout=10)
            self.query("SELECT 1")
        return producer

    def send_in_vain(self, producer: Any, topics: list[str]) -> None:
        with suppress(KafkaException):
            for topic in topics:
                producer.produce(topic, f"from the former {self.user.name}", partition=0)
            producer.flush(0.5)
        producer.purge()

    def produce(self, topic: str, value: str) -> int:
        """Gives the record's offset."""
        producer = self.producer()
        reports: list[Any] = []
        try:
            producer.produce(topic, value, partition=0, on_delivery=lambda *report: reports.append(report))
            producer.flush(PATIENCE_S)
        except (KafkaException, SystemError) as error:
            # The client wraps a fatal error that comes just before a report.
            cause = error.__cause__ or error
            raise Refused(cause.args[0].name(), str(cause)) from error
        assert reports, f"a record for `{topic}` was neither taken nor refused"
        [(refusal, record)] = reports
        if refusal:
            raise Refused(refusal.name(), refusal.str())
        return int(record.offset())

    def consume(self, topic: str) -> list[str]:
        return self.kcat("-C", "-t", topic, "-p", "0", "-o", "beginning", "-e", "-q").splitlines()

    def topics(self) -> set[str]:
        return {topic["topic"] for topic in json.loads(self.kcat("-L", "-J"))["topics"]}

    def kcat(self, *words: str) -> str:
        command = ["kcat", *(f"-X{name}={value}" for name, value in self.settings().items()), *words]

        def attempt() -> str:
            outcome = subprocess.run(command, capture_output=True, text=True, check=False, timeout=PATIENCE_S)
            if "authorization failed" in outcome.stderr:
                assert not outcome.stdout, f"{self.user} was refused, and yet got {outcome.stdout}"
                raise Refused("TOPIC_AUTHORIZATION_FAILED", outcome.stderr)
            if outcome.returncode != 0:
                raise NotYet(outcome.stderr)
            return outcome.stdout

        return eventually(attempt)

    def set_topic(self, topic: str, exists: bool) -> None:
        """Creates or deletes it."""
        admin = AdminClient({**self.settings(), "logger": QUIET})

        def attempt() -> None:
            try:
                (admin.create_topics([NewTopic(topic, 1)]) if exists else admin.delete_topics([topic]))[topic].result()
            except KafkaException as error:
                name = error.args[0].name()
                if "AUTHORIZATION" in name:
                    raise Refused(name, str(error)) from error
                if name != ("TOPIC_ALREADY_EXISTS" if exists else "UNKNOWN_TOPIC_OR_PART"):
                    raise NotYet(error) from error

        eventually(attempt)
