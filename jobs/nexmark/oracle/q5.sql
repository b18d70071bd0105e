WITH hops (back) AS (VALUES (0), (2000), (4000), (6000), (8000)),
counts AS (
    SELECT date_time - date_time % 2000 - back AS window_start, auction, count(*) AS bids
    FROM bid CROSS JOIN hops
    GROUP BY 1, 2
)
SELECT window_start, auction, bids
FROM counts JOIN (SELECT window_start, max(bids) AS bids FROM counts GROUP BY 1) USING (window_start, bids)
