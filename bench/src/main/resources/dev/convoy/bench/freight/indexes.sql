CREATE INDEX IF NOT EXISTS shipments_by_lane ON shipments (lane_id, shipped_at)
  INCLUDE (shipment_id, ship_date, carrier_id, service_level, cost, promised_at, delivered_at);
CREATE INDEX IF NOT EXISTS recent_shipments_by_customer ON shipments (customer_id, shipped_at)
  INCLUDE (shipment_id, ship_date, lane_id, service_level, cost, status, promised_at, delivered_at) WHERE ship_date >= DATE '2026-10-01';
