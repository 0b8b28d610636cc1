"""The rows of a network of vehicle chargers. Each row is a function of its index. The customers are the operators of sites."""

import hashlib
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from uuid import UUID

from psycopg.types.json import Jsonb

DAY_COUNT = 45
FIRST_DAY = datetime(2026, 11, 17, tzinfo=timezone.utc)
CONNECTORS_PER_SITE = 10
MAKES = ["Tesla", "Volkswagen", "BYD", "Kia", "Renault", "BMW", "Volvo"]
STATES = ["charging", "suspended", "failed"] + ["completed"] * 13
STATUSES = ["faulted"] + ["charging"] * 6 + ["available"] * 9


def create_uuid(kind: str, index: int) -> UUID:
    return UUID(bytes=hashlib.md5(f"{kind}{index}".encode()).digest())


def convert_hundredths(value: int) -> Decimal:
    return Decimal(value).scaleb(-2)


def create_reference(session_index: int, attempt: int) -> str:
    return f"pay_{create_uuid('session', session_index).hex[:20]}_{attempt}"


@dataclass(frozen=True)
class Dataset:
    sessions_per_day: int

    @property
    def site_count(self) -> int:
        return self.sessions_per_day // CONNECTORS_PER_SITE

    def get_operator(self, site: int) -> int:
        """Operator n has a share of the sites that is proportional to 1 / n."""
        return int((self.site_count / 4) ** (site * 0.6180339887 % 1))

    def get_start_time(self, session_index: int) -> datetime:
        return FIRST_DAY + timedelta(seconds=session_index * 86400 // self.sessions_per_day)

    def get_connector_key(self, index: int) -> tuple[int, int, int]:
        site, number = divmod(index, CONNECTORS_PER_SITE)
        return self.get_operator(site), site, number

    def get_session_connector(self, session_id: UUID) -> tuple[int, int, int]:
        return self.get_connector_key(session_id.int % (self.site_count * CONNECTORS_PER_SITE))

    def create_connector(self, index: int) -> tuple:
        return *self.get_connector_key(index), STATUSES[index * 7 % 16], convert_hundredths(index % 15000), 0, FIRST_DAY

    def create_session(self, index: int, state: str | None = None) -> tuple:
        session_id = create_uuid("session", index)
        bits = session_id.int >> 32
        operator, site, number = self.get_session_connector(session_id)
        start = self.get_start_time(index)
        state = state or STATES[bits % 16]
        energy = 500 + bits % 79999
        price = energy * (30 + bits % 41) // 1000
        vehicle = {"make": MAKES[bits % 7], "battery_kwh": 40 + bits % 61, "plug": {"type": "CCS" if bits % 3 else "Type 2"}}
        return (
            session_id, operator, site, number, create_uuid("account", site * 101 + bits % 101), start,
            None if state == "charging" else start + timedelta(seconds=bits % 7001), state, energy, convert_hundredths(price),
            Jsonb(vehicle), 0, "EUR", ("DE", "FR", "NL", "AT")[site % 4], f"T{operator}-{bits % 5}", ("app", "card", "plug")[bits % 3],
            ("1.6", "2.0.1")[site % 2], f"4.{site % 13}.{site % 7}", ("local", "remote", "unplugged")[bits % 11 % 3],
            None if bits % 5 else f"partner {bits % 37}", f"{bits % 2**56:014x}", None if bits % 53 else "The cable was released by support.",
            convert_hundredths(price * 19 // 100), convert_hundredths(bits % 13 * 25), convert_hundredths(bits % 3 * 50),
            10**10 + index * 997, bits % 1801, bits % 601, bits % 47, 50 + bits % 51, 1 + site % 2 * 2, bits % 599 / 4, 380.0 + bits % 43,
            bits % 79 / 2, 45 + site % 997 / 128, site % 1999 / 128, bits % 17 == 0, site % 3 == 0, start - timedelta(seconds=bits % 59), start.date(),
        )

    def create_reading(self, session_index: int, sequence_number: int) -> tuple:
        session_id = create_uuid("session", session_index)
        measured_at = self.get_start_time(session_index) + timedelta(minutes=sequence_number % 120)
        return session_id, sequence_number, measured_at, convert_hundredths((session_id.int + sequence_number * 977) % 15000)

    def create_payment(self, session_index: int, attempt: int, is_captured: bool) -> tuple:
        session_id = create_uuid("session", session_index)
        return (session_id, attempt, self.get_session_connector(session_id)[0], create_reference(session_index, attempt),
                self.get_start_time(session_index) + timedelta(hours=attempt), convert_hundredths(session_id.int % 5003), is_captured)
