-- Changes one key of a 10 kB JSON value, which PostgreSQL stores again in full.
\set id random_zipfian(1, 5000 / 50, 1.001) * 50 - random(0, 49)
UPDATE document SET body = jsonb_set(body, '{revision}', to_jsonb((body -> 'revision')::int + 1)) WHERE id = :id;
