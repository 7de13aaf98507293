//! Three clients take random turns at one file, among faults that lose nothing. The calls are made one at a time, so each answer
//! must be exactly that of a file in memory.

use simhost::Dice;

use super::*;

const STEPS: usize = 150;
const SPAN: u64 = 3 * MIB;

struct Writer {
    client: Client,
    file: Handle,
    /// Where its next write goes.
    offset: u64,
}

/// Restarts a server, resets a client's connections, or pauses a client for longer than its sessions last.
async fn strike(site: &mut Site, dice: &Dice, code: layout::Code) {
    let client = site.world.node(&format!("c{}", dice.range(0..3)));
    match dice.range(0..3) {
        0 => {
            let server = format!("s{}", dice.range(0..code.n() as u64 + 1));
            site.power_off(&server);
            site.start(&server).await;
        }
        1 => client.reset_connections(0.5),
        _ => {
            client.pause();
            sleep(seconds(3)).await;
            client.resume();
        }
    }
}

/// Writes on as a library with a block cache does: it reads and rewrites near its end, and skips bytes that it may fill later.
async fn revisit(file: &Handle, tag: u8, offset: &mut u64, expected: &mut Vec<u8>, dice: &Dice) {
    for turn in 0..dice.range(1..40u8) {
        let near = (*offset + 2 * CALL).saturating_sub(dice.range(0..8 * CALL));
        let (start, length) = (if dice.chance(0.4) { *offset } else { near }, 1 + dice.range(0..2 * CALL));
        if dice.chance(0.3) {
            let rest = expected.get(start as usize..).unwrap_or_default();
            assert_same(
                &file.read(start, length as usize).await.unwrap(),
                &rest[..rest.len().min(length as usize)],
            );
            continue;
        }
        let (end, bytes) = (start + length, pattern(tag ^ turn << 1, start..start + length));
        file.write(start, &bytes).await.unwrap();
        expected.resize(expected.len().max(end as usize), 0);
        expected[start as usize..end as usize].copy_from_slice(&bytes);
        *offset = end.max(*offset);
    }
}

#[test]
fn random_streams_rivals_reads_and_truncates_agree_with_a_file_in_memory() {
    for code in ["1+2", "2+2", "4+1", "3+2", "8+2"] {
        println!("code {code}");
        scenario(async |site| {
            start(site, code).await;
            let (dice, mut writers) = (site.world.dice().fork(), Vec::new());
            for name in ["c0", "c1", "c2"] {
                let client =
                    site.client_with(name, Options { trusts_clocks: name != "c2", ..write_behind() }).await;
                writers.push(Writer { file: open(&client).await, client, offset: dice.range(0..2 * SPAN) });
            }
            let (mut expected, mut buffered) = (Vec::new(), 0);
            for step in 0..STEPS {
                let near = writers[dice.range(0..3usize)].offset.saturating_sub(dice.range(0..4 * CALL));
                let Writer { client, file, offset } = &mut writers[dice.range(0..3usize)];
                let mut overwrite = |range: Range<u64>| {
                    expected.resize(expected.len().max(range.end as usize), 0);
                    expected[range.start as usize..range.end as usize]
                        .copy_from_slice(&pattern(step as u8, range));
                };
                match dice.range(0..26) {
                    0..9 => {
                        let (call, start) = (1 + dice.range(0..4 * CALL), *offset);
                        *offset += call * (1 + dice.range(0..12));
                        buffered += write(file, step as u8, start..*offset, call).await;
                        overwrite(start..*offset);
                    }
                    9 | 10 => {
                        let range = near..near + 1 + dice.range(0..6 * CALL);
                        file.write_through(near, &pattern(step as u8, range.clone())).await.unwrap();
                        overwrite(range);
                    }
                    11..14 => {
                        let rest = expected.get(near as usize..).unwrap_or_default();
                        let found = file.read(near, 8 * CALL as usize).await.unwrap();
                        assert_same(&found, &rest[..rest.len().min(8 * CALL as usize)]);
                    }
                    14 => assert_eq!(client.stat(file.id()).await.unwrap().size, expected.len() as u64),
                    15 => {
                        client.truncate(file.id(), near).await.unwrap();
                        expected.resize(near as usize, 0);
                    }
                    16 => file.sync().await.unwrap(),
                    20..26 => revisit(file, step as u8, offset, &mut expected, &dice).await,
                    17 => *offset = dice.range(0..2 * SPAN),
                    _ => strike(site, &dice, code.parse().unwrap()).await,
                }
            }
            assert!(buffered > 0);
            assert_same(&read_all(&writers[0].file).await, &expected);
            join_all(writers.iter().map(async |writer| writer.file.sync().await.unwrap())).await;
            sleep(seconds(60)).await;
            assert_same(&read_all(&writers[1].file).await, &expected);
            assert_eq!(check(site).await.problems, []);
        });
    }
}
