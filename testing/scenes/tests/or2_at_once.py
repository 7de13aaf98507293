"""As OR2, but the restore follows the successor's checkpoint at once, and only the old job is judged.

Control: no restore.
"""

from forgotten_takeover import wake_after_restore

wake_after_restore(restores_at_once=True)
