-- Stock is locked in the order of its items, so no deadlock occurs.
\set warehouse_id random(1, :warehouse_count)
\set district_id random(1, 10)
\set customer_id 1 + (random(0, 127) | random(0, 299)) % 300
\set line_count random(5, 15)
\set first_item_id (random(0, 2047) | random(0, 19999)) % 20000
\set item_stride random(1, 1300)
\set quantity random(1, 10)
BEGIN;
SELECT tax, discount FROM warehouse, customer
WHERE warehouse.id = :warehouse_id AND warehouse_id = :warehouse_id AND district_id = :district_id AND customer.id = :customer_id;
UPDATE district SET last_order_id = last_order_id + 1 WHERE warehouse_id = :warehouse_id AND id = :district_id
RETURNING last_order_id AS order_id \gset
INSERT INTO customer_order VALUES (:warehouse_id, :district_id, :order_id, :customer_id, :line_count);
SELECT array_agg(item_id) AS item_ids FROM (
    SELECT item_id FROM stock
    WHERE warehouse_id = :warehouse_id
      AND item_id = ANY (ARRAY(SELECT 1 + (:first_item_id + line * :item_stride) % 20000 FROM generate_series(1, :line_count) AS line))
    ORDER BY item_id FOR NO KEY UPDATE
) AS locked \gset
UPDATE stock SET quantity = 10 + (quantity + 81 - :quantity) % 91, sold_quantity = sold_quantity + :quantity
WHERE warehouse_id = :warehouse_id AND item_id = ANY (:item_ids);
INSERT INTO order_line
SELECT :warehouse_id, :district_id, :order_id, id, :quantity, price * :quantity FROM item WHERE id = ANY (:item_ids);
COMMIT;
