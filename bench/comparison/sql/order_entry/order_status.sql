-- The division by zero aborts the client if the order and its lines disagree.
\set warehouse_id random(1, :warehouse_count)
\set district_id random(1, 10)
\set customer_id 1 + (random(0, 127) | random(0, 299)) % 300
\set order_id 0
\set line_count 0
BEGIN;
SELECT balance, details FROM customer WHERE warehouse_id = :warehouse_id AND district_id = :district_id AND id = :customer_id;
SELECT id AS order_id, line_count FROM customer_order
WHERE customer_id = :customer_id AND warehouse_id = :warehouse_id AND district_id = :district_id ORDER BY id DESC LIMIT 1 \aset
SELECT sum(amount), 1 / (count(*) = :line_count)::int FROM order_line
WHERE warehouse_id = :warehouse_id AND district_id = :district_id AND order_id = :order_id;
COMMIT;
