-- A transfer as an ORM sends it: ten unnamed statements that lock rows, compute in the client and nest a block.
\set first_id random_exponential(1, 199999, 4)
\set second_id random(:first_id + 1, 200000)
\set amount random(1, 100)
BEGIN;
SELECT account.id, account.balance FROM account WHERE account.id = :first_id LIMIT 21 FOR UPDATE \gset source_
SELECT account.id, account.balance FROM account WHERE account.id = :second_id LIMIT 21 FOR UPDATE \gset target_
\set source_balance :source_balance - :amount
\set target_balance :target_balance + :amount
SAVEPOINT nested_block;
UPDATE account SET balance = :source_balance WHERE account.id = :source_id;
UPDATE account SET balance = :target_balance WHERE account.id = :target_id;
RELEASE SAVEPOINT nested_block;
INSERT INTO transfer (source_id, target_id, amount) VALUES (:source_id, :target_id, :amount) RETURNING transfer.amount;
SELECT 1 / (account.balance = :source_balance)::int FROM account WHERE account.id = :source_id LIMIT 21;
COMMIT;
