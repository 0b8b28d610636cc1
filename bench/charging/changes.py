"""The write stream. The effect of a change depends only on its own row, so a replay in commit order gives the same tables."""

import random
from dataclasses import dataclass

from dataset import (
    CONNECTORS_PER_SITE,
    DAY_COUNT,
    STATES,
    STATUSES,
    Dataset,
    convert_hundredths,
    create_uuid,
)

SHARED_KEY_COUNT = 1000


@dataclass(frozen=True)
class ChangeKind:
    weight: int
    row_statement: str
    unnest_statement: str | None


UPSERT_SESSIONS = ("INSERT INTO sessions VALUES {} ON CONFLICT (session_id) DO UPDATE SET state = excluded.state, ended_at = excluded.ended_at, "
                   "vehicle = sessions.vehicle || jsonb_build_object('revision', sessions.revision), revision = sessions.revision + 1")
SESSION_PLACEHOLDERS = f"({', '.join(['%s'] * 40)})"
ON_PAYMENT_CONFLICT = " ON CONFLICT (reference) DO UPDATE SET is_captured = excluded.is_captured"
CHANGE_KINDS = {
    "heartbeat": ChangeKind(
        35,
        "UPDATE connectors SET status = %s, power_kw = %s, last_seen_at = %s, heartbeat_count = heartbeat_count + 1 "
        "WHERE operator_id = %s AND site_id = %s AND connector_number = %s",
        "UPDATE connectors c SET status = u.status, power_kw = u.power_kw, last_seen_at = u.seen_at, heartbeat_count = c.heartbeat_count + 1 "
        "FROM unnest(%s::connector_status[], %s::numeric[], %s::timestamptz[], %s::integer[], %s::integer[], %s::smallint[]) "
        "u(status, power_kw, seen_at, operator_id, site_id, number) "
        "WHERE c.operator_id = u.operator_id AND c.site_id = u.site_id AND c.connector_number = u.number"),
    "progress": ChangeKind(
        30,
        "UPDATE sessions SET energy_wh = energy_wh + %s, price = price + %s, revision = revision + 1 WHERE session_id = %s",
        "UPDATE sessions s SET energy_wh = s.energy_wh + u.energy_wh, price = s.price + u.price, revision = s.revision + 1 "
        "FROM unnest(%s::integer[], %s::numeric[], %s::uuid[]) u(energy_wh, price, session_id) WHERE s.session_id = u.session_id"),
    "session": ChangeKind(15, UPSERT_SESSIONS.format(SESSION_PLACEHOLDERS), None),
    "reading": ChangeKind(
        10,
        "INSERT INTO readings VALUES (%s, %s, %s, %s)",
        "INSERT INTO readings SELECT * FROM unnest(%s::uuid[], %s::bigint[], %s::timestamptz[], %s::numeric[])"),
    "deletion": ChangeKind(
        5,
        "DELETE FROM readings WHERE session_id = %s AND sequence_number = %s",
        "DELETE FROM readings r USING unnest(%s::uuid[], %s::bigint[]) u(session_id, number) "
        "WHERE r.session_id = u.session_id AND r.sequence_number = u.number"),
    "payment": ChangeKind(
        5,
        "INSERT INTO payments VALUES (%s, %s, %s, %s, %s, %s, %s)" + ON_PAYMENT_CONFLICT,
        "INSERT INTO payments SELECT * FROM unnest(%s::uuid[], %s::smallint[], %s::integer[], %s::text[], %s::timestamptz[], "
        "%s::numeric[], %s::boolean[])" + ON_PAYMENT_CONFLICT),
}


def apply_changes(cursor, changes: dict[str, list[tuple]], form: str) -> int:
    """Executes the changes in the given form, and returns the count of changed rows."""
    row_count = 0
    for name, rows in changes.items():
        kind = CHANGE_KINDS[name]
        if form == "transactions":
            row_count += sum(cursor.execute(kind.row_statement, row).rowcount for row in rows)
            continue
        if form == "batch":
            cursor.executemany(kind.row_statement, rows)
        elif kind.unnest_statement:
            cursor.execute(kind.unnest_statement, [list(column) for column in zip(*rows)])
        else:
            statement = UPSERT_SESSIONS.format(", ".join([SESSION_PLACEHOLDERS] * len(rows)))
            cursor.execute(statement, [value for row in rows for value in row], prepare=False)
        row_count += cursor.rowcount
    return row_count


@dataclass(frozen=True)
class ChangeStream:
    """Each writer owns a partition of the keys, like a consumer of a message queue. All writers also update a few shared keys."""

    dataset: Dataset
    kinds: list[str]
    rows_per_transaction: int
    writer_count: int
    shared_fraction: float

    def create_changes(self, seed: int, writer: int, next_session: int) -> tuple[dict[str, list[tuple]], int]:
        """Returns one transaction's parameter rows by kind, in key order, and the index of the writer's next new session."""
        generator = random.Random(seed)
        data = self.dataset
        loaded_count = DAY_COUNT * data.sessions_per_day

        def draw_index(end: int, count: int) -> int:
            if generator.random() < self.shared_fraction:
                return end - 1 - generator.randrange(min(count, SHARED_KEY_COUNT))
            return end - 1 - generator.randrange(writer, max(count, self.writer_count), self.writer_count)

        rows = {kind: {} for kind in self.kinds}
        for kind in generator.choices(self.kinds, [CHANGE_KINDS[kind].weight for kind in self.kinds], k=self.rows_per_transaction):
            # A repeated key is drawn again from all keys, because a statement may change a row only once.
            if kind == "heartbeat":
                end = data.site_count * CONNECTORS_PER_SITE
                index = draw_index(end, generator.choice([end // 20, end]))
            else:
                end = loaded_count
                index = draw_index(end, end if kind == "deletion" else int(data.sessions_per_day * generator.choice([0.05, 1, 7, 30])))
            while index in rows[kind]:
                index = draw_index(end, end) if len(rows[kind]) < end // self.writer_count else generator.randrange(end)
            amount = generator.randrange(1, 2000)
            if kind == "heartbeat":
                row = generator.choice(STATUSES), convert_hundredths(amount), data.get_start_time(next_session), *data.get_connector_key(index)
            elif kind == "progress":
                row = amount, convert_hundredths(amount // 20), create_uuid("session", index)
            elif kind == "session":
                if amount % 2:
                    index, next_session = next_session, next_session + self.writer_count
                row = data.create_session(index, generator.choice(STATES))
            elif kind == "reading":
                row = data.create_reading(index, generator.randrange(2**32, 2**62))
            elif kind == "deletion":
                row = create_uuid("session", index), amount % 2
            else:
                row = data.create_payment(index, 1 + amount % 2, amount % 5 > 0)
            rows[kind][index] = row
        return {kind: [by_index[index] for index in sorted(by_index)] for kind, by_index in rows.items() if by_index}, next_session
