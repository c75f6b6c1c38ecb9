-- psql variables: event_count and parcel_count, which is a quarter of it.
-- Event ids follow time. Every fourth event starts the next parcel's journey, so new parcels have the new events.
SET client_min_messages = warning;
CREATE TABLE payload_pool (id int PRIMARY KEY, payload bytea STORAGE PLAIN NOT NULL);
INSERT INTO payload_pool
SELECT id, string_agg(sha512(random()::text::bytea), '') FROM generate_series(1, 4096) AS id, generate_series(1, 36) GROUP BY id;

CREATE TABLE parcel WITH (fillfactor = 90) AS
SELECT id, random(1, 400) AS depot_id, 4 AS scan_count, 4 * id + 3 AS last_event_id, now() AS updated_at,
       md5(random()::text) || md5(random()::text) || md5(random()::text) AS address
FROM generate_series(0::bigint, :parcel_count - 1) AS id;
ALTER TABLE parcel ADD PRIMARY KEY (id);

CREATE SEQUENCE event_id START :event_count;
CREATE TABLE scan_event (
    id bigint PRIMARY KEY,
    parcel_id bigint NOT NULL,
    scan_number int NOT NULL,
    courier_id int NOT NULL,
    payload bytea STORAGE PLAIN NOT NULL,
    scanned_at timestamptz NOT NULL DEFAULT now()
) PARTITION BY RANGE (id);
CREATE INDEX ON scan_event (courier_id, scanned_at);
\ir rotate_partitions.sql
VACUUM (ANALYZE) parcel, payload_pool;
