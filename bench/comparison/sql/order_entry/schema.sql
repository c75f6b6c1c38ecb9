-- Order entry in the style of TPC-C, with 64 warehouses, 20,000 items and 300 customers per district.
SET client_min_messages = warning;
CREATE TABLE warehouse AS
SELECT id, random(0, 0.2000) AS tax, 0::numeric(16, 2) AS paid FROM generate_series(1, 64) AS id;
CREATE TABLE district AS
SELECT warehouse.id AS warehouse_id, number AS id, random(0, 0.2000) AS tax, paid, 0 AS last_order_id, 0 AS last_delivered_id
FROM warehouse, generate_series(1, 10) AS number;
CREATE TABLE customer WITH (fillfactor = 90) AS
SELECT warehouse_id, district.id AS district_id, number AS id, random(0, 0.5000) AS discount, paid, paid AS balance,
       repeat(md5(random()::text), 12) AS details
FROM district, generate_series(1, 300) AS number ORDER BY 1, 2, 3;
CREATE TABLE item AS SELECT id, random(1, 100.00) AS price, md5(random()::text) AS name FROM generate_series(1, 20000) AS id;
CREATE TABLE stock WITH (fillfactor = 90) AS
SELECT warehouse.id AS warehouse_id, item.id AS item_id, random(10, 100) AS quantity, 0 AS sold_quantity,
       repeat(md5(random()::text), 8) AS details
FROM warehouse, item ORDER BY 1, 2;
ALTER TABLE warehouse ADD PRIMARY KEY (id);
ALTER TABLE district ADD PRIMARY KEY (warehouse_id, id);
ALTER TABLE customer ADD PRIMARY KEY (warehouse_id, district_id, id);
ALTER TABLE item ADD PRIMARY KEY (id);
ALTER TABLE stock ADD PRIMARY KEY (warehouse_id, item_id);

CREATE TABLE customer_order (
    warehouse_id int, district_id int, id int, customer_id int NOT NULL, line_count int NOT NULL,
    entered_at timestamptz NOT NULL DEFAULT now(), carrier_id int,
    PRIMARY KEY (warehouse_id, district_id, id)
);
CREATE INDEX ON customer_order (customer_id, warehouse_id, district_id, id);
CREATE TABLE order_line (
    warehouse_id int, district_id int, order_id int, item_id int, quantity int NOT NULL, amount numeric NOT NULL,
    delivered_at timestamptz,
    PRIMARY KEY (warehouse_id, district_id, order_id, item_id)
);
CREATE TABLE payment (warehouse_id int, district_id int, customer_id int, amount numeric, paid_at timestamptz DEFAULT now());

-- Returns the number of orders, or raises an error that names the violated condition.
CREATE FUNCTION count_consistent_orders() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    ASSERT NOT EXISTS (SELECT id, paid FROM warehouse EXCEPT SELECT warehouse_id, sum(paid) FROM district GROUP BY 1),
        'warehouse.paid differs from the sum of its districts';
    ASSERT NOT EXISTS (SELECT warehouse_id, id, paid FROM district WHERE paid <> 0
                       EXCEPT SELECT warehouse_id, district_id, sum(amount) FROM payment GROUP BY 1, 2),
        'district.paid differs from the sum of its payments';
    ASSERT NOT EXISTS (SELECT warehouse_id, id, last_order_id, last_order_id, last_delivered_id FROM district WHERE last_order_id > 0
                       EXCEPT SELECT warehouse_id, district_id, max(id), count(*), count(carrier_id) FROM customer_order GROUP BY 1, 2),
        'the counters of a district differ from its orders';
    ASSERT NOT EXISTS (SELECT warehouse_id, district_id, id, line_count, line_count * (carrier_id IS NOT NULL)::int FROM customer_order
                       EXCEPT SELECT warehouse_id, district_id, order_id, count(*), count(delivered_at) FROM order_line GROUP BY 1, 2, 3),
        'an order differs from its lines';
    ASSERT (SELECT sum(sold_quantity) FROM stock) = (SELECT coalesce(sum(quantity), 0) FROM order_line),
        'stock.sold_quantity differs from the ordered quantity';
    ASSERT (SELECT sum(balance + paid) FROM customer) = (SELECT coalesce(sum(amount), 0) FROM order_line WHERE delivered_at IS NOT NULL),
        'the balances and payments of the customers differ from the delivered amount';
    RETURN (SELECT count(*) FROM customer_order);
END $$;

VACUUM (ANALYZE) warehouse, district, customer, item, stock;
