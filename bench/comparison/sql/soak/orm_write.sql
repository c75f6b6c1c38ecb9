BEGIN;
SELECT nextval('event_id') AS head_id \gset
\set parcel_id CASE WHEN :head_id % 4 = 0 THEN :head_id / 4 % :parcel_count ELSE :parcel_id END
SELECT scan_count + 1 AS scan_number, address FROM parcel WHERE id = :parcel_id LIMIT 21 FOR UPDATE \gset
SAVEPOINT nested_block;
UPDATE parcel SET scan_count = :scan_number, last_event_id = :head_id, depot_id = :depot_id, updated_at = now() WHERE id = :parcel_id;
INSERT INTO scan_event
VALUES (:head_id, :parcel_id, :scan_number, :courier_id, (SELECT payload FROM payload_pool WHERE id = :payload_id)) RETURNING scanned_at;
RELEASE SAVEPOINT nested_block;
COMMIT;
