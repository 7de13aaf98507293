//! Reading through the memtables to the index. The uppermost layer that knows a key decides it.

use std::cmp::Ordering;

use crate::error::Result;
use crate::index::memtable::{Memtable, Run};
use crate::index::span::{Cursor, Direction, RawKey, Row, Slice, Span};
use crate::index::tree::Snapshot;

/// So many hidden rows in a row are worth remembering.
const LONG_RUN: usize = 8;

/// Up to two memtables, the newer first, and the index beneath them.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub memtables: [Option<&'a Memtable>; 2],
    pub index: &'a Snapshot,
}

impl Snapshot {
    /// The rows with no memtable.
    pub(crate) fn view(&self) -> View<'_> {
        View { memtables: [None, None], index: self }
    }
}

impl<'a> View<'a> {
    pub(crate) fn get(self, key: &[u8]) -> Result<Option<Slice<'a>>> {
        match self.memtables.into_iter().flatten().find_map(|memtable| memtable.get(key)) {
            Some(value) => Ok(value.map(Slice::Memtable)),
            None => self.index.get(key),
        }
    }

    pub(crate) fn scan(self, span: Span) -> Scan<'a> {
        Scan { view: self, unseen: span, cursors: [None, None] }
    }

    fn cursor(self, span: &Span, direction: Direction) -> Cursor<'a> {
        self.cursor_unless_empty(span, direction).unwrap_or_else(|| Box::new(std::iter::empty()))
    }

    /// Most scans ask whether a span has any row, and it has none. Those allocate nothing.
    fn cursor_unless_empty(self, span: &Span, direction: Direction) -> Option<Cursor<'a>> {
        if span.start[..] >= span.end[..] {
            return None;
        }
        let [Some(memtable), lower] = self.memtables else { return self.index.cursor(span, direction) };
        let view = Self { memtables: [lower, None], ..self };
        let mut rows = memtable.rows_in(span);
        let mut upper = direction.step(&mut rows);
        let Some(cursor) = view.cursor_unless_empty(span, direction) else {
            upper?;
            let rows = std::iter::from_fn(move || upper.take().or_else(|| direction.step(&mut rows)));
            return Some(Box::new(
                rows.map(|(key, value)| Ok((Slice::Memtable(key), Slice::Memtable(value)))),
            ));
        };
        let beneath = Beneath { memtable, view, span: span.clone(), direction, cursor };
        Some(Box::new(Merge { upper, rows, lower: None, beneath }))
    }
}

/// A scan from either end. Each end has its own cursor, made when it is first needed.
pub(crate) struct Scan<'a> {
    view: View<'a>,
    unseen: Span,
    cursors: [Option<Cursor<'a>>; 2],
}

impl<'a> Scan<'a> {
    fn step(&mut self, direction: Direction) -> Option<Result<Row<'a>>> {
        let cursor = &mut self.cursors[direction as usize];
        let row = cursor.get_or_insert_with(|| self.view.cursor(&self.unseen, direction)).next()?;
        match &row {
            Ok((key, _)) if self.unseen.contains(key) => self.unseen.pass(key, direction),
            Ok(_) => return None,
            Err(_) => self.cursors.fill_with(|| Some(Box::new(std::iter::empty()))),
        }
        Some(row)
    }
}

impl<'a> Iterator for Scan<'a> {
    type Item = Result<Row<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.step(Direction::Forward)
    }
}

impl DoubleEndedIterator for Scan<'_> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.step(Direction::Backward)
    }
}

/// A memtable's rows, merged with those that show through it.
struct Merge<'a, R> {
    rows: R,
    beneath: Beneath<'a>,
    /// The next row of each.
    upper: Option<(&'a RawKey, &'a Vec<u8>)>,
    lower: Option<Row<'a>>,
}

impl<'a, R: DoubleEndedIterator<Item = (&'a RawKey, &'a Vec<u8>)>> Iterator for Merge<'a, R> {
    type Item = Result<Row<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.lower.is_none() {
            match self.beneath.next_visible() {
                Ok(row) => self.lower = row,
                Err(error) => return Some(Err(error)),
            }
        }
        let direction = self.beneath.direction;
        let Some((key, value)) = self.upper else { return self.lower.take().map(Ok) };
        match self.lower.as_ref().map(|(lower, _)| direction.order(lower, key)) {
            Some(Ordering::Less) => return self.lower.take().map(Ok),
            Some(Ordering::Equal) => self.lower = None,
            Some(Ordering::Greater) | None => {}
        }
        self.upper = direction.step(&mut self.rows);
        Some(Ok((Slice::Memtable(key), Slice::Memtable(value))))
    }
}

/// The rows beneath a memtable that it has not deleted.
struct Beneath<'a> {
    memtable: &'a Memtable,
    view: View<'a>,
    span: Span,
    direction: Direction,
    cursor: Cursor<'a>,
}

impl<'a> Beneath<'a> {
    fn next_visible(&mut self) -> Result<Option<Row<'a>>> {
        let mut hidden: Option<Run> = None;
        let mut steps = 0;
        let mut jumped = false;
        let visible = loop {
            let key = match self.cursor.next().transpose()? {
                Some((key, _)) if self.memtable.is_deleted(&key) => key,
                visible => break visible,
            };
            let known = self.memtable.run_around(&key).inspect(|run| self.jump(run));
            jumped |= known.is_some();
            steps += 1;
            let (first, last) = known.unwrap_or_else(|| (key.to_vec(), key.to_vec()));
            hidden = Some(match hidden {
                Some((start, end)) => (start.min(first), end.max(last)),
                None => (first, last),
            });
        };
        if let Some(run) = hidden.filter(|_| steps >= LONG_RUN || jumped && steps > 1) {
            self.memtable.note_run(run);
        }
        Ok(visible)
    }

    fn jump(&mut self, (first, last): &Run) {
        let far_end = match self.direction {
            Direction::Forward => last,
            Direction::Backward => first,
        };
        self.span.pass(far_end, self.direction);
        self.cursor = self.view.cursor(&self.span, self.direction);
    }
}
