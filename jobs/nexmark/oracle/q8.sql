SELECT id, name, window_start
FROM (SELECT id, name, date_time - date_time % 10000 AS window_start FROM person)
JOIN (SELECT DISTINCT seller AS id, date_time - date_time % 10000 AS window_start FROM auction) USING (id, window_start)
