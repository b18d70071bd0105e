-- Usage billing. Each event counts once, at the price of its hour, and comes off its customer's credit.
CREATE SOURCE events (id TEXT NOT NULL, customer BIGINT NOT NULL, units BIGINT NOT NULL, used_at TIMESTAMPTZ NOT NULL)
    WITH (topic = 'events', dedup_by = 'id', dedup_for = '35 days');
-- The latest record of a primary key counts, so correcting a price reprices all that it covered.
CREATE SOURCE prices (customer BIGINT, since TIMESTAMPTZ, until TIMESTAMPTZ NOT NULL, price NUMERIC(18, 6) NOT NULL,
    PRIMARY KEY (customer, since)) WITH (topic = 'prices');
CREATE SOURCE credits (customer BIGINT PRIMARY KEY, credit NUMERIC(18, 6) NOT NULL) WITH (topic = 'credits');

CREATE MATERIALIZED VIEW usage AS
    SELECT customer, date_trunc('hour', used_at) AS hour, sum(units) AS units FROM events GROUP BY 1, 2;

CREATE VIEW charges AS
    SELECT u.customer, sum(units * price) AS charged
    FROM usage u JOIN prices p ON p.customer = u.customer AND hour >= since AND hour < until
    GROUP BY 1;

CREATE MATERIALIZED VIEW balances AS
    SELECT c.customer, charged, coalesce(credit, 0) - charged AS balance
    FROM charges c LEFT JOIN credits r ON r.customer = c.customer;

CREATE MATERIALIZED VIEW overdrawn AS SELECT customer FROM balances WHERE balance < 0;
CREATE SINK alerts FROM overdrawn WITH (topic = 'alerts');
