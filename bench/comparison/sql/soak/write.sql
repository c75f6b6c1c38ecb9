WITH event AS (
    SELECT id, CASE WHEN id % 4 = 0 THEN id / 4 % :parcel_count ELSE :parcel_id END AS parcel_id FROM nextval('event_id') AS id
), scanned AS (
    UPDATE parcel SET scan_count = scan_count + 1, last_event_id = event.id, depot_id = :depot_id, updated_at = now()
    FROM event WHERE parcel.id = event.parcel_id
    RETURNING last_event_id, parcel.id, scan_count
)
INSERT INTO scan_event SELECT scanned.*, :courier_id, payload FROM scanned, payload_pool WHERE payload_pool.id = :payload_id
RETURNING id AS head_id \gset
