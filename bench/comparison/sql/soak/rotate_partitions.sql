-- Keeps the newest event_count events in ten partitions, with two empty ones ahead. It can be repeated after any step.
SELECT :event_count / 10 AS partition_size, last_value / (:event_count / 10) AS current_index FROM event_id \gset
SELECT format('CREATE TABLE scan_event_%s (LIKE scan_event INCLUDING ALL);'
              ' ALTER TABLE scan_event ATTACH PARTITION scan_event_%1$s FOR VALUES FROM (%s) TO (%s)',
              index, index * :partition_size, (index + 1) * :partition_size)
FROM generate_series(:current_index - 10, :current_index + 2::bigint) AS index
WHERE to_regclass('scan_event_' || index) IS NULL \gexec
SELECT 'ALTER TABLE scan_event DETACH PARTITION ' || relname
           || CASE inhdetachpending WHEN true THEN ' FINALIZE' WHEN false THEN ' CONCURRENTLY' END,
       'DROP TABLE ' || relname
FROM pg_class LEFT JOIN pg_inherits ON inhrelid = oid
WHERE substring(relname FROM '^scan_event_(\d+)$')::bigint < :current_index - 10 \gexec
