# Two peers were blamed in the place of a machine that had lost their zone

**Found by** `so_they_do_in_a_large_cluster`, whose seed 3 failed once other changes had shifted its draws. So did seed 11.

**How it showed.** Three of 70 machines lost one zone. The judge quarantined two of them, and two sound machines of that zone. The third cost two more generations before it was found.

**Cause.** The judge takes out the machine with the most late waits, and so on. In a large cluster a machine may have only two peers in a zone, and one of those may be the peer of two machines that have lost it. They then tie, and the order decided. The result explained all waits, but not with the fewest machines.

**Fix.** `Evidence::narrow_down` in `health/evidence.rs` then blames the other ends of a group of culprits, if those are fewer. The first version put only one machine in the place of several, and the next failing seed needed two in the place of three. More peers in each zone would only have made the tie rarer, at the price of more pings.

**Cost.** One more pass over the late waits, while there are several culprits. It is still no search for the very fewest.

**Test.** `fewer_machines_are_blamed_in_the_place_of_those_that_only_waited_for_them` in that file.
