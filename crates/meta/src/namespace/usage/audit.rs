//! Checks the counters and back pointers against the inodes and entries, for `fsck`.
//!
//! Sums can be compared only at one instant, so this reads a frozen copy of the tables, and needs no lock. It states the rule
//! of `charges` again in its own terms, so that a mistake there shows. Its memory grows only with the users and groups.

use std::collections::BTreeMap;

use engine::{Error, Frozen, Key, Table, Value};
use protocol::FileId;
use protocol::namespace::{Attributes, Entry, Kind, Miscounts};

use super::tables::{CHARGES, Charge, Ledger, Payer, SUBDIRECTORIES, TOTALS, Tally};
use crate::namespace::allocation;
use crate::namespace::paths::NAMES;
use crate::namespace::schema::{HOLDERS, INODES, LISTINGS, LOCK_FILE, Node};

const EXAMPLES_MAX: usize = 10;

/// One check, which goes through each table in turn.
pub struct Audit {
    tables: Frozen,
    stage: Stage,
    books: Books,
}

/// The table that is being read, and the key at which that goes on.
#[derive(Clone, Copy)]
enum Stage {
    Inodes(u64),
    Entries((u64, u64)),
    Charges(u64),
    Names((u64, u64, u64)),
    Subdirectories((u64, u64)),
    Totals((u8, u32)),
    Done,
}

#[derive(Default)]
struct Books {
    /// What the inodes add up to. A row goes once it has been compared.
    totals: BTreeMap<(u8, u32), Tally>,
    /// The directory whose entries are being read, and their sum so far.
    directory: Option<(u64, Tally)>,
    wrong: Miscounts,
}

impl Audit {
    /// The tables' count must be complete.
    pub fn new(tables: Frozen) -> Self {
        Self { tables, stage: Stage::Inodes(0), books: Books::default() }
    }

    /// Checks up to so many rows, and gives the findings if it has reached the end. It may wait for the disk.
    pub fn advance(&mut self, rows: usize) -> Result<Option<Miscounts>, Error> {
        let mut pass = Pass { tables: &self.tables, books: &mut self.books, rows_left: rows };
        while pass.rows_left > 0 {
            self.stage = match self.stage {
                Stage::Inodes(from) => {
                    pass.visit(INODES, from, Pass::inode)?.map_or(Stage::Entries((0, 0)), Stage::Inodes)
                }
                Stage::Entries(from) => {
                    pass.visit(LISTINGS, from, Pass::entry)?.map_or(Stage::Charges(0), Stage::Entries)
                }
                Stage::Charges(from) => {
                    pass.visit(CHARGES, from, Pass::charge)?.map_or(Stage::Names((0, 0, 0)), Stage::Charges)
                }
                Stage::Names(from) => {
                    pass.visit(NAMES, from, Pass::name)?.map_or(Stage::Subdirectories((0, 0)), Stage::Names)
                }
                Stage::Subdirectories(from) => pass
                    .visit(SUBDIRECTORIES, from, Pass::subdirectory)?
                    .map_or(Stage::Totals((0, 0)), Stage::Subdirectories),
                Stage::Totals(from) => {
                    pass.visit(TOTALS, from, Pass::total)?.map_or(Stage::Done, Stage::Totals)
                }
                Stage::Done => return pass.finish().map(Some),
            };
        }
        Ok(None)
    }
}

struct Pass<'a> {
    tables: &'a Frozen,
    books: &'a mut Books,
    rows_left: usize,
}

impl Pass<'_> {
    /// Checks rows from a key on. Returns the first that it had no time for.
    fn visit<K: Key, V: Value<K>>(
        &mut self,
        table: Table<K, V>,
        from: K,
        check: fn(&mut Self, K, V) -> Result<(), Error>,
    ) -> Result<Option<K>, Error> {
        for row in self.tables.range(table, from..) {
            let (key, value) = row?;
            let Some(left) = self.rows_left.checked_sub(1) else { return Ok(Some(key)) };
            self.rows_left = left;
            check(self, key, value)?;
        }
        Ok(None)
    }

    fn inode(&mut self, id: u64, node: Node) -> Result<(), Error> {
        let (payer, charge) = (self.payer_of(&node.attributes)?, self.charge_of(id)?);
        let own = match payer {
            Payer::Nobody => Tally::default(),
            _ => Tally { bytes: allocation::charged_in(self.tables, FileId(id))?.into(), files: 1 },
        };
        for key in payer.keys() {
            let total = self.books.totals.entry(key).or_default();
            *total = *total + own;
        }
        let is_placed = match charge.directory {
            Some(FileId(parent)) => self.first_cookie(id, parent)?.is_some(),
            None => self.first(NAMES, (id, 0, 0), (id, u64::MAX, u64::MAX))?.is_none(),
        };
        let is_listed = match charge.directory.filter(|_| node.attributes.kind == Kind::Directory) {
            Some(parent) => self.tables.get(SUBDIRECTORIES, &(parent.0, id))?.is_some(),
            None => true,
        };
        let is_right = (charge.payer, charge.own) == (payer, own) && is_placed && is_listed;
        self.expect(is_right, || format!("inode {id} is charged wrongly"))
    }

    fn payer_of(&self, inode: &Attributes) -> Result<Payer, Error> {
        let Attributes { id, uid, gid, links, .. } = *inode;
        let is_open = || {
            let holder = self.first(HOLDERS, (id.0, false, 0, 0), (id.0, true, u64::MAX, u64::MAX))?;
            Ok::<_, Error>(holder.is_some() && self.tables.get(LOCK_FILE, &())? != Some(id))
        };
        Ok(if links > 0 || is_open()? {
            Payer::Owner { uid, gid }
        } else if inode.is_trashed() {
            Payer::Trash { uid }
        } else {
            Payer::Nobody
        })
    }

    fn entry(
        &mut self,
        (parent, cookie): (u64, u64),
        Entry { id: FileId(id), .. }: Entry,
    ) -> Result<(), Error> {
        if self.books.directory.is_some_and(|(directory, _)| directory != parent) {
            self.end_directory()?;
        }
        let charge = self.charge_of(id)?;
        let counts_here =
            charge.directory == Some(FileId(parent)) && self.first_cookie(id, parent)? == Some(cookie);
        let (_, sum) = self.books.directory.get_or_insert((parent, Tally::default()));
        if counts_here {
            *sum = *sum + charge.weight();
        }
        let has_pointer = self.tables.get(NAMES, &(id, parent, cookie))?.is_some();
        self.expect(has_pointer, || format!("a name of inode {id} is not indexed"))
    }

    fn end_directory(&mut self) -> Result<(), Error> {
        let Some((id, sum)) = self.books.directory.take() else { return Ok(()) };
        self.compare(self.charge_of(id)?.below, sum, || format!("directory inode {id}"))
    }

    /// Finds what the inodes and entries do not lead to: a row without an inode, and the total of an empty directory.
    fn charge(&mut self, id: u64, charge: Charge) -> Result<(), Error> {
        if charge.below != Tally::default() && self.first(LISTINGS, (id, 0), (id, u64::MAX))?.is_none() {
            self.compare(charge.below, Tally::default(), || format!("directory inode {id}"))?;
        }
        self.expect(self.tables.get(INODES, &id)?.is_some(), || {
            format!("inode {id} is gone, and still charged")
        })
    }

    fn name(&mut self, (id, parent, cookie): (u64, u64, u64), (): ()) -> Result<(), Error> {
        let exists = self.tables.get(LISTINGS, &(parent, cookie))?.is_some_and(|entry| entry.id.0 == id);
        self.expect(exists, || format!("a name of inode {id} is gone, and still indexed"))
    }

    fn subdirectory(&mut self, (parent, id): (u64, u64), (): ()) -> Result<(), Error> {
        let is_there = self.charge_of(id)?.listed_in() == Some(FileId(parent));
        self.expect(is_there, || format!("inode {id} is wrongly indexed as a subdirectory of inode {parent}"))
    }

    fn total(&mut self, key @ (ledger, id): (u8, u32), counted: Tally) -> Result<(), Error> {
        let actual = self.books.totals.remove(&key).unwrap_or_default();
        self.compare(counted, actual, || match ledger {
            _ if ledger == Ledger::Users as u8 => format!("user {id}"),
            _ if ledger == Ledger::Groups as u8 => format!("group {id}"),
            _ => format!("the trash of user {id}"),
        })
    }

    fn finish(&mut self) -> Result<Miscounts, Error> {
        self.end_directory()?;
        while let Some(&without_row) = self.books.totals.keys().next() {
            self.total(without_row, Tally::default())?;
        }
        Ok(self.books.wrong.clone())
    }

    fn compare(
        &mut self,
        counted: Tally,
        actual: Tally,
        account: impl FnOnce() -> String,
    ) -> Result<(), Error> {
        let show = |Tally { bytes, files }| format!("{bytes} bytes in {files} files");
        self.expect(counted == actual, || {
            format!("{} has {}, and its counter says {}", account(), show(actual), show(counted))
        })
    }

    /// It cannot fail, and returns a result only so that a check can end with it.
    fn expect(&mut self, is_right: bool, complaint: impl FnOnce() -> String) -> Result<(), Error> {
        let wrong = &mut self.books.wrong;
        if !is_right {
            wrong.count += 1;
            wrong.examples.extend((wrong.examples.len() < EXAMPLES_MAX).then(complaint));
        }
        Ok(())
    }

    fn charge_of(&self, id: u64) -> Result<Charge, Error> {
        Ok(self.tables.get(CHARGES, &id)?.unwrap_or_default())
    }

    /// That of an inode's first name in a directory.
    fn first_cookie(&self, id: u64, parent: u64) -> Result<Option<u64>, Error> {
        Ok(self.first(NAMES, (id, parent, 0), (id, parent, u64::MAX))?.map(|(.., cookie)| cookie))
    }

    fn first<K: Key, V: Value<K>>(&self, table: Table<K, V>, low: K, high: K) -> Result<Option<K>, Error> {
        Ok(self.tables.range(table, low..=high).next().transpose()?.map(|(key, _)| key))
    }
}
