#pragma once

#include <string_view>

namespace baton::wal {

/// A script for TestTimeline::run_term that writes the records of every built-in access method.
inline constexpr std::string_view kMixedWorkload = R"sql(
CREATE EXTENSION bloom;
CREATE TABLE parcels (id serial PRIMARY KEY, depot int, note text, tags int[], location point) WITH (fillfactor = 80);
CREATE INDEX ON parcels (depot);
CREATE INDEX ON parcels (note DESC);
CREATE INDEX ON parcels USING hash (depot);
CREATE INDEX ON parcels USING gin (tags);
CREATE INDEX ON parcels USING gin (tags) WITH (fastupdate = off);
CREATE INDEX ON parcels USING gist (location);
CREATE INDEX ON parcels USING spgist (location);
CREATE INDEX ON parcels USING brin (id) WITH (pages_per_range = 2);
CREATE INDEX ON parcels USING bloom (depot);
CREATE TABLE counters (id int PRIMARY KEY, prefix text, value bigint, suffix text, optional int);
CREATE TABLE zones (id int, name text) PARTITION BY LIST (id);
CREATE TABLE zone1 PARTITION OF zones FOR VALUES IN (1);
CREATE TABLE zone2 PARTITION OF zones FOR VALUES IN (2);
CREATE UNLOGGED TABLE cache (id serial PRIMARY KEY, note text);
CREATE INDEX ON cache USING hash (id);

SELECT setseed(0.5);
INSERT INTO parcels (depot, note, tags, location)
  SELECT i % 7, md5(i::text), ARRAY[i % 3, i], point(random(), random()) FROM generate_series(1, 12000) i;
INSERT INTO counters SELECT i, repeat('p', 40), 0, repeat('s', 40) FROM generate_series(1, 500) i;
INSERT INTO zones SELECT 1, i FROM generate_series(1, 10) i;
INSERT INTO cache (note) VALUES ('lost');
COPY counters TO '/proc/self/cwd/counters.copy';

VACUUM (FREEZE) parcels, counters;

CHECKPOINT;

DO $$ BEGIN
  FOR i IN 1..3000 LOOP
    UPDATE counters SET value = value + i, optional = nullif(i % 3, 0) WHERE id = 1 + i * i % 500;
    COMMIT;
  END LOOP;
END $$;

UPDATE parcels SET depot = depot + 1, note = note || 'x' WHERE id % 5 = 0;
UPDATE zones SET id = 2 WHERE name < '5';
UPDATE counters SET prefix = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 2000) i) WHERE id = 9;
INSERT INTO counters (id, value) SELECT i, 1 FROM generate_series(490, 520) i
  ON CONFLICT (id) DO UPDATE SET value = counters.value + 1;
DELETE FROM counters WHERE id > 515;

VACUUM (FREEZE) counters;

BEGIN;
SELECT count(*) FROM (SELECT FROM counters FOR SHARE) locked;
SAVEPOINT first;
UPDATE counters SET value = 0 WHERE id % 2 = 0;
SAVEPOINT second;
DELETE FROM counters WHERE id % 3 = 0;
ROLLBACK TO second;
COMMIT;

BEGIN;
CREATE TABLE frozen (LIKE counters);
COPY frozen FROM '/proc/self/cwd/counters.copy' (FREEZE);
COMMIT;

DELETE FROM frozen WHERE id % 2 = 0;

VACUUM frozen;

COPY frozen FROM '/proc/self/cwd/counters.copy';

DELETE FROM parcels WHERE id % 3 = 0 OR id > 4000;

VACUUM parcels;

INSERT INTO parcels (depot, note, tags, location)
  SELECT i % 7, md5(i::text), ARRAY[i % 3, i], point(random(), random()) FROM generate_series(1, 3000) i;
SELECT brin_summarize_new_values('parcels_id_idx'), brin_desummarize_range('parcels_id_idx', 0);
CREATE INDEX built_gin ON parcels USING gin (tags);
CREATE INDEX built_btree ON parcels (note, id);
DROP TABLE zone1;

VACUUM FULL pg_class;

ANALYZE;

)sql";

}  // namespace baton::wal
