//! Measures the engine on a real disk: `measure DIRECTORY [append | tables | segments | rebuild | access]`.

#![allow(clippy::unwrap_used, reason = "a measurement that fails has nothing to report")]

use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use host::{Access, BLOCK, Host};
use stripeline_engine::{Blob, Engine, Options, Table};

const RECORDS: Table<(u64, u64, u64), Blob> = Table::new(0);
const SMALL: Table<(u8, u64), [u64; 4]> = Table::new(1);
const GIB: f64 = (1u64 << 30) as f64;

#[tokio::main(worker_threads = 4)]
async fn main() {
    let mut arguments = std::env::args().skip(1);
    let scratch = tempfile::tempdir_in(arguments.next().expect("a directory")).unwrap();
    match arguments.next().as_deref() {
        Some("tables") => tables(scratch.path()).await,
        Some("segments") => segments(scratch.path()).await,
        Some("rebuild") => rebuild(scratch.path()).await,
        Some("access") => access(scratch.path()),
        _ => {
            append(scratch.path(), 128 << 10, 64, 256).await;
            append(scratch.path(), 128 << 10, 256, 64).await;
            append(scratch.path(), 6000, 64, 3000).await;
            append(scratch.path(), 6000, 1, 3000).await;
        }
    }
}

/// Wall time, this process's CPU time in the kernel and out of it, and the bytes that it has written.
struct Stopwatch(Instant, Duration, u64);

impl Stopwatch {
    fn start() -> Self {
        Self(Instant::now(), Self::cpu(), Self::written())
    }

    fn written() -> u64 {
        let io = std::fs::read_to_string("/proc/self/io").unwrap();
        io.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
    }

    fn cpu() -> Duration {
        let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
        let ticks = stat.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap());
        Duration::from_millis(10 * ticks.sum::<u64>())
    }

    fn report(self, what: &str, operations: u64, bytes: u64) {
        let (wall, cpu) = (self.0.elapsed().as_secs_f64(), (Self::cpu() - self.1).as_secs_f64());
        let (operations, gib) = (operations as f64, bytes as f64 / GIB);
        print!("{what}: {wall:.3} s, {:.0}/s, {:.2} us CPU each", operations / wall, cpu / operations * 1e6);
        print!(", {:.0} bytes written each", (Self::written() - self.2) as f64 / operations);
        if bytes > 0 {
            print!(", {:.0} MiB/s, {:.2} s CPU per GiB", gib * 1024.0 / wall, cpu / gib);
        }
        println!();
    }
}

async fn open(path: &Path) -> Engine {
    Engine::open(&Host::real(), path, Options::default()).await.unwrap()
}

/// Each writer stores a blob with eight table operations, and waits until that is durable.
async fn append(path: &Path, size: usize, writers: u64, each: u64) {
    let engine = open(path).await;
    let write = |engine: Engine, writer: u64| async move {
        let bytes = Bytes::from(vec![7; size]);
        for number in 0..each {
            engine.room().await;
            let lsn = {
                let mut tables = engine.lock();
                let (key, blob) = ((writer, number, 0), tables.append_blob(bytes.clone()).unwrap());
                tables.get(RECORDS, &key).unwrap();
                tables.range(RECORDS, ..key).next_back();
                tables.put(RECORDS, &key, &blob);
                (0..3).for_each(|part| tables.put(SMALL, &(part, writer << 32 | number), &[number; 4]));
                (0..2)
                    .for_each(|part| tables.delete(SMALL, &(part, writer << 32 | number.saturating_sub(9))));
                tables.lsn()
            };
            engine.durable(lsn).await.unwrap();
        }
    };
    let (watch, count) = (Stopwatch::start(), writers * each);
    try_join_all((0..writers).map(|writer| tokio::spawn(write(engine.clone(), writer)))).await.unwrap();
    watch.report(&format!("append {size} bytes, {writers} writers"), count, count * size as u64);
    engine.close().await.unwrap();
    println!("  {} bytes of disk each", allocated(path) / count);
    free(path, size as u64).await;
    Engine::wipe(&Host::real(), path).await.unwrap();
}

/// Frees the blobs of every other writer, which leaves holes, and then the rest.
async fn free(path: &Path, size: u64) {
    for half in 0..2 {
        let watch = Stopwatch::start();
        let engine = open(path).await;
        watch.report("  open", 1, 0);
        let rows = engine.lock().range(RECORDS, ..).map(Result::unwrap).collect::<Vec<_>>();
        let blobs: Vec<_> = rows.iter().filter(|(key, _)| key.0 % 2 == half).map(|row| row.1).collect();
        let (before, start) = (allocated(path), Instant::now());
        blobs.iter().for_each(|&blob| engine.lock().free_blob(blob));
        let (mut least, mut last_fall) = (before, start);
        while last_fall.elapsed() < Duration::from_secs(3) {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let now = allocated(path);
            if now < least {
                (least, last_fall) = (now, Instant::now());
            }
        }
        let freed = (blobs.len() as u64 * size) >> 20;
        println!("  free {freed} MiB: {} to {} MiB in {:.2?}", before >> 20, least >> 20, last_fall - start);
        engine.close().await.unwrap();
    }
}

fn allocated(path: &Path) -> u64 {
    let files = std::fs::read_dir(path).unwrap().filter_map(|entry| entry.ok()?.metadata().ok());
    files.map(|file| std::os::unix::fs::MetadataExt::blocks(&file) * 512).sum()
}

async fn tables(path: &Path) {
    const ROWS: u64 = 1_000_000;
    let engine = open(path).await;
    let measure = async |what, operation: &dyn Fn(u64)| {
        let watch = Stopwatch::start();
        for row in 0..ROWS {
            engine.room().await;
            operation(row);
        }
        watch.report(what, ROWS, 0);
    };
    let scattered = |row| (0, row * 7919 % ROWS);
    measure("put", &|row| engine.lock().put(SMALL, &(0, row), &[row; 4])).await;
    measure("get", &|row| assert!(engine.lock().get(SMALL, &scattered(row)).unwrap().is_some())).await;
    measure("seek", &|row| assert!(engine.lock().range(SMALL, scattered(row)..).next().is_some())).await;
    let pop = |_| {
        let mut tables = engine.lock();
        let (first, _) = tables.range(SMALL, ..).next().unwrap().unwrap();
        tables.delete(SMALL, &first);
    };
    measure("pop the first row", &pop).await;
    engine.close().await.unwrap();
}

/// Opens an engine that has lost its index.
async fn rebuild(path: &Path) {
    const ROWS: u64 = 5_000_000;
    let engine = open(path).await;
    for row in 0..ROWS {
        engine.room().await;
        engine.lock().put(SMALL, &((row % 64) as u8, row), &[row; 4]);
    }
    engine.close().await.unwrap();
    let mebibytes = |name| std::fs::metadata(path.join(name)).unwrap().len() >> 20;
    println!("index {} MiB, rows {} MiB", mebibytes("index"), mebibytes("rows"));
    std::fs::remove_file(path.join("index")).unwrap();
    let watch = Stopwatch::start();
    let engine = open(path).await;
    watch.report("rebuild", ROWS, 0);
    engine.close().await.unwrap();
}

/// Opens an engine with a cold index, and with as many segments as terabytes would take. Each is one batch.
async fn segments(path: &Path) {
    let options = Options { segment_bytes: 1, ..Options::default() };
    for (had, count) in [(0, 300), (300, 3000), (3000, 30_000)] {
        let engine = Engine::open(&Host::real(), path, options.clone()).await.unwrap();
        for _ in had..count {
            engine.room().await;
            let lsn = {
                let mut tables = engine.lock();
                (0..128).for_each(|_| _ = tables.append_blob(Bytes::from_static(&[7])).unwrap());
                tables.lsn()
            };
            engine.durable(lsn).await.unwrap();
        }
        engine.close().await.unwrap();
        let index = format!("of={}", path.join("index").display());
        let evict = [&index, "oflag=nocache", "conv=notrunc,fdatasync", "count=0", "status=none"];
        assert!(std::process::Command::new("dd").args(evict).status().unwrap().success());
        let watch = Stopwatch::start();
        let engine = open(path).await;
        watch.report(&format!("open {count} segments"), count, 0);
        engine.close().await.unwrap();
    }
}

/// The log's pattern of writes and syncs, with and without the kernel's cache.
fn access(path: &Path) {
    for (logs, batch, total) in [(1, 4 << 20, 2u64 << 30), (32, 1 << 20, 2 << 30), (32, 32 << 10, 1 << 29)] {
        for access in [Access::Direct, Access::Cached] {
            let disk = Host::real().open_disk(path).unwrap();
            let write = |log: u64| {
                let (file, source) = (disk.open(&log.to_string(), access).unwrap(), vec![7; batch]);
                let mut memory = vec![0; batch + BLOCK];
                let start = memory.as_ptr().align_offset(BLOCK);
                for offset in (0..total / logs).step_by(batch) {
                    memory[start..start + batch].copy_from_slice(&source);
                    file.write_at(offset, &memory[start..start + batch]).and_then(|()| file.sync()).unwrap();
                }
            };
            let watch = Stopwatch::start();
            std::thread::scope(|scope| (0..logs).for_each(|log| drop(scope.spawn(move || write(log)))));
            watch.report(
                &format!("{access:?}, {logs} logs, batches of {batch}"),
                total / batch as u64,
                total,
            );
            disk.list().unwrap().iter().for_each(|name| disk.remove(name).unwrap());
        }
    }
}
