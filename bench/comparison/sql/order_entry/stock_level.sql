\set warehouse_id random(1, :warehouse_count)
\set district_id random(1, 10)
\set threshold random(10, 20)
BEGIN;
SELECT last_order_id - 20 AS order_id FROM district WHERE warehouse_id = :warehouse_id AND id = :district_id \gset
SELECT count(*) FROM stock
WHERE warehouse_id = :warehouse_id AND quantity < :threshold
  AND item_id = ANY (ARRAY(SELECT item_id FROM order_line WHERE warehouse_id = :warehouse_id AND district_id = :district_id AND order_id > :order_id));
COMMIT;
