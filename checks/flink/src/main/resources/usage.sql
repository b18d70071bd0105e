-- The job of `weir new --sql`, in Flink SQL. Usage.java fills in each %…%.
CREATE TABLE events (id STRING NOT NULL, customer BIGINT NOT NULL, units BIGINT NOT NULL, used_at TIMESTAMP_LTZ(3) NOT NULL, seen AS PROCTIME())
    WITH ('connector' = 'kafka', 'topic' = 'events', 'scan.startup.mode' = 'earliest-offset', %JSON%);
CREATE TABLE prices (customer BIGINT, since TIMESTAMP_LTZ(3), `until` TIMESTAMP_LTZ(3), price DECIMAL(18, 6), PRIMARY KEY (customer, since) NOT ENFORCED)
    WITH ('topic' = 'prices', %KEYED%);
CREATE TABLE credits (customer BIGINT PRIMARY KEY NOT ENFORCED, credit DECIMAL(18, 6)) WITH ('topic' = 'credits', %KEYED%);

CREATE VIEW hourly AS SELECT customer, FLOOR(used_at TO HOUR) AS `hour`, SUM(units) AS units
    FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY seen) AS n FROM events) WHERE n = 1
    GROUP BY customer, FLOOR(used_at TO HOUR);
CREATE VIEW charges AS SELECT u.customer, SUM(units * price) AS charged
    FROM hourly u JOIN prices p ON p.customer = u.customer AND `hour` >= since AND `hour` < `until` GROUP BY u.customer;
CREATE VIEW balances AS SELECT c.customer, charged, COALESCE(credit, 0) - charged AS balance
    FROM charges c LEFT JOIN credits r ON r.customer = c.customer;

CREATE TABLE usage_out (customer BIGINT, `hour` TIMESTAMP_LTZ(3), units BIGINT, PRIMARY KEY (customer, `hour`) NOT ENFORCED)
    WITH ('topic' = 'usage', 'sink.transactional-id-prefix' = 'usage', %SINK%);
CREATE TABLE balances_out (customer BIGINT PRIMARY KEY NOT ENFORCED, charged DECIMAL(38, 6), balance DECIMAL(38, 6))
    WITH ('topic' = 'balances', 'sink.transactional-id-prefix' = 'balances', %SINK%);
CREATE TABLE alerts (customer BIGINT PRIMARY KEY NOT ENFORCED) WITH ('topic' = 'alerts', 'sink.transactional-id-prefix' = 'alerts', %SINK%);

EXECUTE STATEMENT SET BEGIN INSERT INTO usage_out SELECT * FROM hourly; INSERT INTO balances_out SELECT * FROM balances; INSERT INTO alerts
    SELECT customer FROM balances WHERE balance < 0; END;
