SET client_min_messages = warning;
DROP TABLE IF EXISTS account, transfer, counter, job, finished_job, document, imported_scan;

CREATE TABLE account AS SELECT id, 0::bigint AS balance FROM generate_series(1, 200000) AS id;
ALTER TABLE account ADD PRIMARY KEY (id);
CREATE TABLE transfer (source_id int NOT NULL, target_id int NOT NULL, amount int NOT NULL);

CREATE TABLE counter AS SELECT 0::bigint AS value;

CREATE TABLE job (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, payload text NOT NULL);
INSERT INTO job (payload) SELECT md5(id::text) FROM generate_series(1, 1000) AS id;
CREATE TABLE finished_job (id bigint PRIMARY KEY, payload text NOT NULL);

CREATE TABLE document AS
SELECT id, jsonb_object_agg('key' || key, md5(random()::text)) || '{"revision": 0}' AS body
FROM generate_series(1, 5000) AS id, generate_series(1, 200) AS key
GROUP BY id;
ALTER TABLE document ADD PRIMARY KEY (id);

CREATE TABLE imported_scan (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, parcel_id int, label text);

VACUUM (ANALYZE) account, counter, job, document;
