//! Where in the file a call reads or writes.

#[derive(Clone, Copy)]
pub(crate) enum At {
    Position,
    Offset(i64),
}

impl At {
    /// As `preadv2` takes it.
    pub(crate) fn either(offset: i64) -> Self {
        if offset == -1 { Self::Position } else { Self::Offset(offset) }
    }
}
