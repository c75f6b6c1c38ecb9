-- Precedes each transaction. recent_percent of them select one of the newest tenth of the parcels, and hot_percent do so
-- by a Zipf distribution. head_id is the latest event that this client has written.
\set percentile random(1, 100)
\set recent_count :parcel_count / 10
\set age CASE WHEN :percentile <= :hot_percent THEN 16 * random_zipfian(1, :recent_count / 16, 1.001) - random(0, 15) \
    WHEN :percentile <= :recent_percent THEN random(1, :recent_count) ELSE random(:recent_count + 1, :parcel_count - 1) END
\set parcel_id (:head_id / 4 - :age) % :parcel_count
\set courier_id random(1, 1000)
\set depot_id random(1, 400)
\set payload_id random(1, 4096)
-- Only an event before this one can have been dropped.
\set retained_id :head_id - :event_count * 9 / 10
