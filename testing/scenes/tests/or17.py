"""A restore makes an open file immutable again. Its descriptor writes at once.

Control: no restore.
"""

from immutable_again import write_after_restore

write_after_restore(calls_first=False)
