"""A restore makes an open file immutable again. Its descriptor writes once its mount has reached the restored service.

Control: no restore.
"""

from immutable_again import write_after_restore

write_after_restore(calls_first=True)
