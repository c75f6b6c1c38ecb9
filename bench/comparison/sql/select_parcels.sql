\set first_id random(1, :parcel_count - 50000)
SELECT * FROM parcel WHERE id >= :first_id AND id < :first_id + 50000;
