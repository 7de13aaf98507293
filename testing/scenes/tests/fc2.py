"""As OR2, but the successor's file is migrated after the restore, and so has an id of the new era.

Control: no restore.
"""

from forgotten_takeover import wake_after_restore

wake_after_restore(migrates=True)
