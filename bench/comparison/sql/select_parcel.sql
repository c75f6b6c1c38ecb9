-- The division by zero aborts the client if it gets another row.
\set parcel_id random(1, :parcel_count)
SELECT status, address, 1 / (id = :parcel_id)::int AS is_correct FROM parcel WHERE id = :parcel_id \gset
