//! A limit that each user has to itself, so that one who reaches it delays nobody else.

use std::collections::BTreeMap;

use host::{Budget, Charge};
use parking_lot::Mutex;

/// A [`Budget`] for each uid, and whatever `Extra` is kept about a user for as long as that is in use.
pub struct PerUser<Extra = ()> {
    each: usize,
    /// What all users together may hold, if that is bounded.
    whole: Option<Budget>,
    users: Mutex<BTreeMap<u32, (Budget, Extra)>>,
}

impl<Extra: Clone + Default> PerUser<Extra> {
    /// Gives each user this much.
    pub const fn new(each: usize) -> Self {
        Self { each, whole: None, users: Mutex::new(BTreeMap::new()) }
    }

    /// Gives each user this much of `whole`.
    pub fn sharing(whole: Budget, each: usize) -> Self {
        Self { whole: Some(whole), ..Self::new(each) }
    }

    /// Waits for one unit of the user's budget.
    pub async fn acquire(&self, uid: u32) -> Charge {
        self.of(uid).0.charge(1).await
    }

    /// None if the user has nothing left.
    pub fn try_acquire(&self, uid: u32) -> Option<Charge> {
        self.of(uid).0.try_charge(1)
    }

    /// The user's budget, and what is kept with it.
    pub fn of(&self, uid: u32) -> (Budget, Extra) {
        let mut users = self.users.lock();
        if !users.contains_key(&uid) {
            users.retain(|_, (budget, _)| budget.is_in_use());
        }
        let new =
            || self.whole.as_ref().map_or_else(|| Budget::new(self.each), |whole| whole.share(self.each));
        users.entry(uid).or_insert_with(|| (new(), Extra::default())).clone()
    }
}
