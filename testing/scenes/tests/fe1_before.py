"""A job is requeued before a restore, and its first run then writes through a descriptor that the backup lacks.

Control: no restore.
"""

from open_first_run import write_after_requeue

write_after_requeue(requeues_first=True)
