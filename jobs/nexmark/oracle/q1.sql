SELECT auction, bidder, printf('%.3f', 0.908 * price), date_time
FROM bid
