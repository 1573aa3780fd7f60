-- The tables of transfers.sh. A transfer is one statement, so it takes one round trip.
CREATE TABLE accounts (id integer PRIMARY KEY, cents bigint NOT NULL, version bigint NOT NULL) WITH (fillfactor = 80);
CREATE TABLE statistics (id integer PRIMARY KEY, transfer_count bigint NOT NULL);
CREATE TABLE transfer_results (first_version bigint, second_version bigint, is_counted integer);
INSERT INTO accounts SELECT id, 0, 0 FROM generate_series(0, :account_count - 1) AS id;
INSERT INTO statistics VALUES (0, 0);

-- It locks the lower id first, so no transaction waits for the deadlock detector.
CREATE FUNCTION transfer(source integer, destination integer, amount bigint, is_counted integer) RETURNS void AS $$
DECLARE
    change bigint := CASE WHEN source < destination THEN -amount ELSE amount END;
    first_version bigint;
    second_version bigint;
BEGIN
    UPDATE accounts SET cents = cents + change, version = version + 1
        WHERE id = least(source, destination) RETURNING version - 1 INTO first_version;
    UPDATE accounts SET cents = cents - change, version = version + 1
        WHERE id = greatest(source, destination) RETURNING version - 1 INTO second_version;
    INSERT INTO transfer_results VALUES (first_version, second_version, is_counted);
    IF is_counted = 1 THEN
        UPDATE statistics SET transfer_count = transfer_count + 1 WHERE id = 0;
    END IF;
END $$ LANGUAGE plpgsql;

CREATE VIEW verdict AS
    SELECT sum(cents) = 0
        AND sum(version) = (SELECT 2 * count(*) FROM transfer_results)
        AND (SELECT transfer_count FROM statistics) = (SELECT sum(is_counted) FROM transfer_results) AS is_consistent
    FROM accounts;

ALTER DATABASE postgres SET default_transaction_isolation = serializable;
VACUUM (FREEZE, ANALYZE);
CHECKPOINT;
