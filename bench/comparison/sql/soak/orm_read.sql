BEGIN;
SELECT depot_id, updated_at FROM parcel WHERE id = :parcel_id LIMIT 1 \gset
SELECT address, scan_count, last_event_id FROM parcel WHERE id = :parcel_id LIMIT 21 \gset
SELECT max(scanned_at),
       1 / coalesce(bool_and(parcel_id = :parcel_id AND scan_number = :scan_count), :last_event_id::bigint < :retained_id)::int
FROM scan_event WHERE id = :last_event_id;
COMMIT;
