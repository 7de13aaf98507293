# Healing beside a checkpoint, and what it costs

**The problem.** In the reference checkpoint at `26d8db26`, three slow servers missed fragments. After 45 s a load no longer counted as a burst, so healing got a third of the clients' rate on all 64 servers,
and the checkpoint fell from 108 to 60 MiB/s a server. 3,291 decodes timed out in the queues of paced peers, and were done twice.
