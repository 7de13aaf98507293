"""A restore forgets that a paused job's file was taken over. The job wakes, opens it again, and destroys its successor's checkpoint.

A job whose node was never silent must go on, and so must a new one on the paused node.

Control: no restore.
"""

from forgotten_takeover import wake_after_restore

wake_after_restore()
