CREATE INDEX IF NOT EXISTS shipments_by_lane ON shipments (lane_id, shipped_at)
  INCLUDE (shipment_id, ship_date, carrier_id, service_level, cost, promised_at, delivered_at);
