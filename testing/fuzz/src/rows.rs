//! Rows whose checksums are right and whose bytes are wrong, as a bug or bad memory would leave them. A stopped
//! node's are changed through its own engine. Nothing can tell that from the truth, so answers may be wrong, but no
//! node may panic or spin.

use std::path::Path;

use engine::{Engine, Tables};

use crate::requests::use_scratch;
use crate::site::{self, DIRECTORY, NAMES, show};
use crate::{Site, Tape, simulate};

/// No table of a node has a higher number.
const LAST_TABLE: u8 = engine::FIRST_PRIVATE_TABLE - 1;

pub(crate) fn falsify(tape: &mut Tape) {
    simulate(async |world| {
        let site = Site::new(world).await;
        if tape.below(2) == 0 {
            site.linger().await;
        }
        let (name, part) = (tape.pick(&NAMES), tape.pick(&["voter", "records"]));
        let (node, path) = (site.world.node(name), Path::new(DIRECTORY).join(part));
        node.kill();
        let engine =
            Engine::open(&node.boot(), &path, engine::Options::tiny()).await.expect("the disk is sound");
        show(&(name, part));
        for _ in 0..=tape.below(4) {
            falsify_a_row(&mut engine.lock(), tape);
        }
        engine.close().await.expect("the disk is sound");
        node.kill();
        show(&site::start(&site.world, name).await);
        site.linger().await;
        use_scratch(&site).await;
        site.linger().await;
    });
}

fn falsify_a_row(tables: &mut Tables, tape: &mut Tape) -> Option<()> {
    let used =
        Vec::from_iter((0..=LAST_TABLE).filter(|&table| tables.raw_range(table, None).next().is_some()));
    let table = *used.get(tape.below(used.len()))?;
    let (mut key, mut value) = tape.pick(&Vec::from_iter(tables.raw_range(table, None).flatten()));
    show(&(table, &key, &value));
    match tape.below(8) {
        0 => tape.garble(&mut value),
        1 => {
            tables.raw_delete(table, &key);
            return Some(());
        }
        2 => {
            let at = tape.below(key.len());
            *key.get_mut(at)? = tape.byte();
        }
        _ => change_a_number(&mut value, tape)?,
    }
    show(&(&key, &value));
    tables.raw_put(table, &key, &value);
    Some(())
}

/// Nearly all of a value is varints, each of which ends at a byte below 128. With one replaced it still decodes.
fn change_a_number(value: &mut Vec<u8>, tape: &mut Tape) -> Option<()> {
    let mut numbers = Vec::from_iter(value.split_inclusive(|&byte| byte < 128).map(Vec::from));
    let (nth, wild) = (tape.below(numbers.len()), tape.edge());
    let number = tape.pick(&[0, 1, 2, 3, 100, wild, wild, u64::MAX]);
    *numbers.get_mut(nth)? = protocol::wire::encode(&number).into();
    *value = numbers.concat();
    Some(())
}
