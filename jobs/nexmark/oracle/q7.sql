WITH windowed AS (SELECT *, date_time - date_time % 10000 AS window_start FROM bid)
SELECT auction, bidder, price, date_time
FROM windowed JOIN (SELECT window_start, max(price) AS price FROM windowed GROUP BY 1) USING (window_start, price)
