-- Delivers the ten oldest open orders of a district.
\set warehouse_id random(1, :warehouse_count)
\set district_id random(1, 10)
\set carrier_id random(1, 10)
BEGIN;
SELECT last_delivered_id + 1 AS first_id, least(last_delivered_id + 10, last_order_id) AS last_id FROM district
WHERE warehouse_id = :warehouse_id AND id = :district_id FOR NO KEY UPDATE \gset
UPDATE district SET last_delivered_id = :last_id WHERE warehouse_id = :warehouse_id AND id = :district_id;
WITH delivered_order AS (
    UPDATE customer_order SET carrier_id = :carrier_id
    WHERE warehouse_id = :warehouse_id AND district_id = :district_id AND id BETWEEN :first_id AND :last_id RETURNING id, customer_id
), delivered_line AS (
    UPDATE order_line SET delivered_at = now()
    WHERE warehouse_id = :warehouse_id AND district_id = :district_id AND order_id BETWEEN :first_id AND :last_id RETURNING order_id, amount
)
UPDATE customer SET balance = balance + amount
FROM (SELECT customer_id, sum(amount) AS amount FROM delivered_order JOIN delivered_line ON order_id = id GROUP BY 1) AS invoice
WHERE warehouse_id = :warehouse_id AND district_id = :district_id AND id = customer_id;
COMMIT;
