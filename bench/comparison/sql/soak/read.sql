-- The division by zero aborts the client if the two tables disagree.
SELECT address, scanned_at,
       1 / coalesce(parcel_id = parcel.id AND scan_number = scan_count, last_event_id < :retained_id)::int AS is_consistent
FROM parcel
LEFT JOIN LATERAL (SELECT parcel_id, scan_number, scanned_at FROM scan_event WHERE id = last_event_id LIMIT 1) AS event ON true
WHERE parcel.id = :parcel_id \gset
