# Possible wrong answers that have not been staged

Each was found by reading. Each needs a scene, and then a fix or a proof.

- **A closed file's size after an unnoticed restore.** All voters are put back by hand without their anchors, while the seven servers that know of a later open, and its client, are silent. The inode's size is then old. Before [widths and cached sizes](../ARCHITECTURE.md#size-truncate-delete), the size was measured.
