-- As workload/track_parcel.sql, but LATERAL and LIMIT leave ANALYZE no other join plan.
-- The division by zero aborts the client if the two tables disagree.
\set is_hot random(1, 2) = 1
\set rank CASE WHEN :is_hot THEN 16 * random_zipfian(1, :parcel_count / 16, 1.001) - random(0, 15) ELSE random(1, :parcel_count) END
\set parcel_id 1 + (:rank * 2654435761) % :parcel_count
SELECT parcel.status, parcel.address, scan_event.scanned_at,
       1 / (parcel.scan_count = 0 OR scan_event.courier_id IS NOT DISTINCT FROM parcel.courier_id)::int AS is_consistent
FROM parcel
LEFT JOIN LATERAL (
    SELECT scanned_at, courier_id FROM scan_event WHERE parcel_id = parcel.id AND scan_number = parcel.scan_count LIMIT 1
) AS scan_event ON true
WHERE parcel.id = :parcel_id \gset
