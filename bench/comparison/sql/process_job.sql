-- Enqueues one job and finishes the oldest unlocked one, in two commits. A job that is finished twice
-- violates the primary key of finished_job.
INSERT INTO job (payload) VALUES (md5(random()::text));
WITH claimed AS (
    DELETE FROM job WHERE id = (SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id, payload
)
INSERT INTO finished_job SELECT id, payload FROM claimed;
