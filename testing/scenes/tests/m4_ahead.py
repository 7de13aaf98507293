"""A voter misses a restore of the others, and returns with a higher term than theirs.

Control: it is restored too.
"""

import missed_restore

missed_restore.play(is_ahead=True)
