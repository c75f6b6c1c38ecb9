-- Six round trips. Accounts are locked in the order of their identifiers, so no deadlock occurs.
\set first_id random_exponential(1, 199999, 4)
\set second_id random(:first_id + 1, 200000)
\set amount random(1, 100)
BEGIN;
SELECT balance FROM account WHERE id = :first_id;
UPDATE account SET balance = balance - :amount WHERE id = :first_id;
UPDATE account SET balance = balance + :amount WHERE id = :second_id;
INSERT INTO transfer VALUES (:first_id, :second_id, :amount);
COMMIT;
