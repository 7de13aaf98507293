//! Bytes on a disk. One node's files are damaged while it is stopped, and it is started again. It may refuse to
//! start, but nothing may panic, and the bystander must read as it was written.

use std::io;
use std::path::Path;

use host::{Access, BLOCK, Disk};
use simhost::{Node, Stop};

use crate::site::{self, NAMES, show};
use crate::{Site, Tape, simulate};

pub(crate) fn damage(tape: &mut Tape) {
    simulate(async |world| {
        let site = Site::new(world).await;
        if tape.below(2) == 0 {
            site.linger().await;
        }
        let name = tape.pick(&NAMES);
        let node = site.world.node(name);
        node.stop(tape.pick(&[Stop::Kill, Stop::PowerOff]));
        for _ in 0..=tape.below(4) {
            damage_a_file(&node, tape).expect("the disk itself is sound");
        }
        show(&site::start(&site.world, name).await);
        site.linger().await;
        site.check_bystander().await;
    });
}

fn damage_a_file(node: &Node, tape: &mut Tape) -> io::Result<()> {
    let (path, _) = tape.pick(&node.files());
    let (directory, name) = path.rsplit_once('/').expect("every file is in a directory");
    let disk = node.boot().open_disk(Path::new(directory))?;
    let file = disk.open(name, Access::Cached)?;
    let mut bytes = vec![0; file.length()?.min(1 << 20) as usize];
    file.read_at(0, &mut bytes)?;
    let (at, how) = (place(tape, &bytes), tape.below(8));
    show(&(&path, at, how));
    match how {
        0 => disk.remove(name),
        1 => file.set_length(at as u64),
        2 => file.punch(at as u64..(at + BLOCK) as u64),
        3 => {
            let from = place(tape, &bytes) / BLOCK * BLOCK;
            file.write_at((at / BLOCK * BLOCK) as u64, &bytes[from..bytes.len().min(from + BLOCK)])
        }
        4 if bytes.len() < BLOCK => reseal(&*disk, name, bytes, tape),
        _ => {
            let length = 1 + tape.below(8);
            file.write_at(at as u64, &tape.bytes(length))
        }
    }
}

/// Somewhere in a block that holds something, and often near its start, where the headers are.
fn place(tape: &mut Tape, bytes: &[u8]) -> usize {
    let is_used = |&block: &usize| block == 0 || bytes[block..].iter().take(BLOCK).any(|&byte| byte != 0);
    let used: Vec<_> = (0..bytes.len().max(1)).step_by(BLOCK).filter(is_used).collect();
    let reach = tape.pick(&[128, 512, BLOCK]);
    (tape.pick(&used) + tape.below(reach)).min(bytes.len())
}

/// Changes a byte of a small file that ends with its checksum, and makes that right again.
fn reseal(disk: &dyn Disk, name: &str, mut bytes: Vec<u8>, tape: &mut Tape) -> io::Result<()> {
    let Some((body, sum)) = bytes.split_last_chunk_mut().filter(|(body, _)| !body.is_empty()) else {
        return Ok(());
    };
    let is_little = crc_fast::crc32_iscsi(body).to_le_bytes() == *sum;
    body[tape.below(body.len())] = tape.byte();
    let checksum = crc_fast::crc32_iscsi(body);
    *sum = if is_little { checksum.to_le_bytes() } else { checksum.to_be_bytes() };
    disk.open(name, Access::Cached)?.write_at(0, &bytes)
}
