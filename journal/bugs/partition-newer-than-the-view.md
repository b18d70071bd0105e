# A broker crashed on a partition that was newer than its view

Seed 120 of `seeds_in_which_nearly_all_state_spills_pass` made a broker panic in `View::leader`: "the len is 16 but the index is 24". Nothing was lost, since a broker keeps nothing and is restarted.

Every other partition id in a broker comes from its own view. But the merger of sequence numbers takes ids from the catalog's answer, which can overtake the survey that brings a new topic. It then opens a table for that partition, and later asks the view who leads it.
That is from reading the code: the seed had shifted by the time of the fix.

The view now takes an id that it does not know for an empty partition without a leader. The table is dropped, and read again when a batch comes.
