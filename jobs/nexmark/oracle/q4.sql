-- The average is rounded down, in a way that SQLite and DuckDB agree on.
SELECT category, count(*), CAST((sum(final) - sum(final) % count(*)) / count(*) AS BIGINT)
FROM (
    SELECT auction.category, max(bid.price) AS final
    FROM auction JOIN bid ON bid.auction = auction.id
    WHERE bid.date_time BETWEEN auction.date_time AND auction.expires
    GROUP BY auction.id, auction.category
)
GROUP BY category
