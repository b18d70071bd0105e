# A new local cluster found its own port taken

Twice a test's first machine ended with "Address already in use", on a port that had just been found free and claimed.

The likely cause, by reading: the search listened on each port for a moment. Tests start clusters from many threads, and a child that is being started has its parent's sockets until it runs its program.
The search now only binds, which sees a listener and blocks none. The failure was too rare to reproduce, so that this ends it is not shown.
