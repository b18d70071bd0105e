CREATE SOURCE events (id TEXT NOT NULL, customer BIGINT NOT NULL, units INT, used_at TIMESTAMPTZ NOT NULL, tags JSONB)
    WITH (topic = 'events', dedup_by = 'id', dedup_for = '35 days');
CREATE SOURCE plans (customer BIGINT PRIMARY KEY, price NUMERIC(18, 6), credit NUMERIC, name VARCHAR(20), risk FLOAT8)
    WITH (topic = 'plans');
CREATE VIEW usage AS SELECT customer, date_trunc('hour', used_at) AS hour, sum(units) AS units
    FROM events WHERE (tags ->> 'kind' IN ('test', 'trial')) IS NOT TRUE GROUP BY 1, 2;
CREATE MATERIALIZED VIEW balances AS SELECT customer, credit - sum(units * price) AS balance, max(hour) AS latest
    FROM usage LEFT JOIN plans USING (customer) GROUP BY customer, credit;
CREATE MATERIALIZED VIEW rich AS SELECT customer, balance::numeric(10, 2) FROM balances
    WHERE balance > (SELECT avg(balance) FROM balances);
CREATE MATERIALIZED VIEW riskiest AS SELECT upper(name)::varchar(3) AS name, coalesce(risk > 0.5, false) AS high
    FROM plans ORDER BY risk DESC LIMIT 1;
CREATE MATERIALIZED VIEW counts AS SELECT count(DISTINCT customer) AS n, min(id) FROM events UNION ALL VALUES (0, 'none');
CREATE SINK alerts FROM rich WITH (topic = 'alerts');
