# O42. A change of leader restarts a silent server's grace

Status: no bug

Who is alive is not replicated, so a new leader counts a server's silence from the start of its own tenure. A rebuild then starts up to one grace later for each election. That costs time, and no answer depends on it.
Where writes wait, the grace is 10 s at most, and `server remove` ends it at once.

A leader should not go by its predecessor's count. That one may have been the node that was cut off, and after a power cut every server has been silent for long. Both would start needless rebuilds.

`status` did give the time since the election as the server's silence. It now says "at least" of a server that this leader has never heard.
`a_new_leader_gives_a_silent_server_one_more_grace_and_does_not_say_when_it_stopped`, in the tests of `meta`, pins both.
