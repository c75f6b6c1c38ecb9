\set warehouse_id random(1, :warehouse_count)
\set district_id random(1, 10)
\set customer_id 1 + (random(0, 127) | random(0, 299)) % 300
\set amount random(1, 5000)
BEGIN;
UPDATE warehouse SET paid = paid + :amount WHERE id = :warehouse_id RETURNING tax;
UPDATE district SET paid = paid + :amount WHERE warehouse_id = :warehouse_id AND id = :district_id RETURNING tax;
UPDATE customer SET paid = paid + :amount, balance = balance - :amount
WHERE warehouse_id = :warehouse_id AND district_id = :district_id AND id = :customer_id RETURNING balance, details;
INSERT INTO payment VALUES (:warehouse_id, :district_id, :customer_id, :amount);
COMMIT;
