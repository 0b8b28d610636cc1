CREATE TYPE connector_status AS ENUM ('available', 'charging', 'faulted');
CREATE TYPE session_state AS ENUM ('charging', 'suspended', 'completed', 'failed');

CREATE TABLE connectors (
  operator_id integer, site_id integer, connector_number smallint, status connector_status NOT NULL,
  power_kw numeric(6, 2) NOT NULL, heartbeat_count bigint NOT NULL, last_seen_at timestamptz NOT NULL,
  PRIMARY KEY (operator_id, site_id, connector_number));

CREATE TABLE sessions (
  session_id uuid PRIMARY KEY, operator_id integer NOT NULL, site_id integer NOT NULL, connector_number smallint NOT NULL,
  account_id uuid NOT NULL, started_at timestamptz NOT NULL, ended_at timestamptz, state session_state NOT NULL,
  energy_wh integer NOT NULL, price numeric(10, 2) NOT NULL, vehicle jsonb NOT NULL, revision integer NOT NULL,
  currency char(3), country char(2), tariff_code text, authorization_method text, protocol_version text, firmware_version text,
  stop_reason text, roaming_partner text, token text, note text, tax numeric(10, 2), idle_fee numeric(8, 2), discount numeric(8, 2),
  meter_start_wh bigint, idle_seconds integer, queue_seconds integer, start_charge_percent smallint, end_charge_percent smallint,
  phase_count smallint, peak_kw real, voltage real, temperature real, latitude double precision, longitude double precision,
  is_reserved boolean, is_renewable boolean, authorized_at timestamptz, billing_date date
) WITH (sort_key = 'started_at');

CREATE TABLE readings (
  session_id uuid, sequence_number bigint, measured_at timestamptz NOT NULL, power_kw numeric(6, 2) NOT NULL,
  PRIMARY KEY (session_id, sequence_number)
) WITH (sort_key = 'measured_at');

CREATE TABLE payments (
  session_id uuid, attempt smallint, operator_id integer NOT NULL, reference text NOT NULL, created_at timestamptz NOT NULL,
  amount numeric(10, 2) NOT NULL, is_captured boolean NOT NULL,
  PRIMARY KEY (session_id, attempt), UNIQUE (reference) INCLUDE (session_id, operator_id, amount)
) WITH (sort_key = 'created_at');

CREATE INDEX sessions_by_operator ON sessions (operator_id, started_at)
  INCLUDE (session_id, site_id, connector_number, account_id, state, energy_wh, price, vehicle);
CREATE INDEX sessions_by_site ON sessions (site_id, started_at) INCLUDE (session_id, operator_id, connector_number, state, energy_wh, price);

CREATE ROLE portal;
GRANT SELECT ON connectors, sessions, readings, payments TO portal;
ALTER TABLE connectors ENABLE ROW LEVEL SECURITY;
ALTER TABLE sessions ENABLE ROW LEVEL SECURITY;
ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON connectors TO portal USING (operator_id = current_setting('app.operator_id')::integer);
CREATE POLICY own_rows ON sessions TO portal USING (operator_id = current_setting('app.operator_id')::integer);
CREATE POLICY own_rows ON payments TO portal USING (operator_id = current_setting('app.operator_id')::integer);
