//! What someone sees who has a daemon's port, and relays its callers.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use harness::{Cluster, Network, Node};
use tempfile::TempDir;

use super::super::succeed;
use super::Site;
use crate::fixture::{BINARY, key};

const NAME: &str = "a-name-to-keep-secret";
const THROUGH_MOUNT: &str = "written by a mount. ";
const BY_GUEST: &str = "written by a guest. ";
const REPEATS: usize = 20_000;

type Heard = Arc<Mutex<Vec<u8>>>;

/// Puts a relay before each daemon: where it listens, and where others reach it.
struct Wiretap(BTreeMap<Node, (String, String)>);

impl Wiretap {
    fn before(cluster: &Cluster, heard: &Heard) -> Wiretap {
        let tap = |node| (node, (cluster.address(node), relay_to(cluster.address(node), heard.clone())));
        Wiretap(cluster.plan().daemons().map(tap).collect())
    }
}

impl Network for Wiretap {
    fn listen(&self, node: Node) -> String {
        self.0[&node].0.clone()
    }

    fn advertise(&self, node: Node) -> String {
        self.0[&node].1.clone()
    }
}

fn relay_to(daemon: String, heard: Heard) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&daemon) else { continue };
            overhear(near.try_clone().unwrap(), far.try_clone().unwrap(), heard.clone());
            overhear(far, near, heard.clone());
        }
    });
    address
}

fn overhear(mut from: TcpStream, mut to: TcpStream, heard: Heard) {
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            heard.lock().unwrap().extend_from_slice(&buffer[..length]);
            if to.write_all(&buffer[..length]).is_err() {
                break;
            }
        }
        let _already_closed = to.shutdown(Shutdown::Both);
    });
}

/// Writes a file through a mount and another around it, reads them back, and says which secrets were seen.
fn overheard(encrypts_data: bool) -> [bool; 3] {
    let (cluster, heard) =
        (Cluster::scratch(BINARY, crate::mounted::plan(&["--synchronous"])).unwrap(), Heard::default());
    fs::write(cluster.key_file(), key(&cluster).with_data_encryption(encrypts_data).to_hex()).unwrap();
    let wiretap = Wiretap::before(&cluster, &heard);
    let site = Site { cluster: cluster.on_network(wiretap).unwrap(), workshop: TempDir::new().unwrap() };
    site.cluster.up().unwrap();

    let source = site.workshop.path().join("source");
    fs::write(&source, BY_GUEST.repeat(REPEATS)).unwrap();
    let mut guest = site.run("dd");
    guest.args([&format!("if={}", source.display()), "of=other", "bs=1M"]);
    assert!(site.through_mounts(|| drop(succeed(&mut guest))) < 100_000);
    fs::write(site.mount(0).join(NAME), THROUGH_MOUNT.repeat(REPEATS)).unwrap();
    for (name, text) in [(NAME, THROUGH_MOUNT), ("other", BY_GUEST)] {
        assert!(fs::read_to_string(site.mount(1).join(name)).unwrap() == text.repeat(REPEATS));
    }

    let heard = heard.lock().unwrap();
    assert!(heard.len() > 4 * REPEATS * BY_GUEST.len(), "the data passed the wiretap");
    [NAME, THROUGH_MOUNT, BY_GUEST].map(|secret| String::from_utf8_lossy(&heard).contains(secret))
}

#[test]
fn a_relay_sees_neither_names_nor_file_data_whatever_the_key_says() {
    assert_eq!(overheard(false), [false; 3]);
    assert_eq!(overheard(true), [false; 3]);
}
