//! Compares the usage counters with a walk of the tree. The tests of upgrades share it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client::Client;
use protocol::FileId;
use protocol::namespace::{
    Access, Account, AccountKind, Amount, CheckUsage, Cookie, GetPaths, GetUsage, Kind, MAX_PAGE, ROOT,
    UsageCheck,
};
use tokio::time::sleep;

/// Waits for the count and for the measuring of files. Nothing may change meanwhile.
///
/// A walk cannot tell which directory a file with several counts for. So it leaves out those that hold only some of its names.
pub async fn assert_usage_equals_a_walk(client: &Client) {
    let mut attempts = 0..100;
    let paths = loop {
        let Walked { mut expected, ambiguous, paths } = walk(client).await;
        expected.retain(|account, _| !ambiguous.contains(account));
        assert!(expected[&Account::Directory(ROOT)].bytes > 0);
        let counted = read_counters(client, &expected).await;
        if counted.as_ref() == Some(&expected) {
            break paths;
        }
        assert!(attempts.next().is_some(), "the counters have {counted:?}, and a walk finds {expected:?}");
        sleep(Duration::from_secs(3)).await;
    };
    for (id, paths) in paths {
        let found = client.ask(GetPaths { id, directory: ROOT, from: Default::default() }).await.unwrap();
        assert_eq!(BTreeSet::from_iter(found.paths), paths);
    }
    let mut check = UsageCheck::Running;
    while check == UsageCheck::Running {
        check = client.ask(CheckUsage(1)).await.unwrap();
    }
    assert_eq!(check, UsageCheck::Done(Default::default()));
}

#[derive(Default)]
struct Walked {
    expected: BTreeMap<Account, Amount>,
    ambiguous: BTreeSet<Account>,
    paths: BTreeMap<FileId, BTreeSet<Vec<u8>>>,
}

async fn walk(client: &Client) -> Walked {
    let (mut walked, mut first_seen_in) = (Walked::default(), BTreeMap::<_, BTreeSet<_>>::new());
    let mut left = vec![(ROOT, Vec::new(), BTreeSet::new())];
    while let Some((id, prefix, mut above)) = left.pop() {
        if let Some(others) = first_seen_in.get(&id) {
            walked.ambiguous.extend(others ^ &above);
            continue;
        }
        first_seen_in.insert(id, above.clone());
        let inode = client.stat(id).await.unwrap();
        let bytes = if inode.kind == Kind::File { data_in(client, id, inode.size).await } else { 0 };
        for &account in above.iter().chain(&[Account::User(inode.uid), Account::Group(inode.gid)]) {
            let amount = walked.expected.entry(account).or_default();
            *amount = Amount { bytes: amount.bytes + bytes, files: amount.files + 1 };
        }
        if inode.kind == Kind::Directory {
            walked.expected.entry(Account::Directory(id)).or_default();
            above.insert(Account::Directory(id));
            for entry in client.readdir(id, Cookie::DOT_DOT, MAX_PAGE).await.unwrap() {
                let path = [&prefix[..], &entry.name].concat();
                left.push((entry.id, [&path[..], b"/"].concat(), above.clone()));
                walked.paths.entry(entry.id).or_default().insert(path);
            }
        }
    }
    walked
}

/// What the storage servers have of a file.
async fn data_in(client: &Client, id: FileId, size: u64) -> u64 {
    client.open_for(id, Access::READ).await.unwrap().file().allocated_in(0..size).await.unwrap()
}

/// All users and groups, and the directories that are `wanted`. None during a count.
async fn read_counters(
    client: &Client,
    wanted: &BTreeMap<Account, Amount>,
) -> Option<BTreeMap<Account, Amount>> {
    let directories = wanted.keys().filter_map(|account| match account {
        Account::Directory(id) => Some((AccountKind::Directory, *id, 1)),
        _ => None,
    });
    let owners = [AccountKind::User, AccountKind::Group].map(|kind| (kind, ROOT, usize::MAX));
    let mut counters = BTreeMap::new();
    for (kind, directory, rows) in directories.chain(owners) {
        let page = client.ask(GetUsage { kind, directory, from: 0 }).await.unwrap();
        if page.is_counting {
            return None;
        }
        counters.extend(page.rows.into_iter().take(rows).map(|row| (row.account, row.used)));
    }
    Some(counters)
}
