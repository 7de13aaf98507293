//! Measures the coding on one core: `cargo run --release -p stripeline-layout --example speed`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use stripeline_layout::{Chunk, Code, Error, Stripe};

/// Writes are taken from all over a buffer this large, so that they are not in the core's own cache.
const POOL: usize = 256 << 20;

fn main() -> Result<(), Error> {
    let pool: Vec<u8> = (0..POOL).map(|i| (i % 251) as u8).collect();
    println!("code   unit     write   encode   verify  scatter  rebuild   (GiB/s of the write's bytes)");
    for (code, unit, len) in [
        ("8+2", 4096, 1 << 20),
        ("8+2", 16_384, 1 << 20),
        ("8+2", 65_536, 1 << 20),
        ("8+2", 4096, 4 << 20),
        ("8+2", 4096, 47_008),
        ("8+2", 4096, 100),
        ("8+3", 4096, 1 << 20),
        ("4+2", 4096, 1 << 20),
        ("1+2", 4096, 1 << 20),
    ] {
        let chunk = Chunk { start: 0, unit, rotation: 0 };
        report(&Stripe { code: code.parse::<Code>()?, chunk, range: 12_345..12_345 + len, salt: 7 }, &pool);
    }
    Ok(())
}

fn report(stripe: &Stripe, pool: &[u8]) {
    let (len, k) = (stripe.range.len(), stripe.code.k());
    let sealed: Vec<_> = stripe.code.seats().zip(stripe.encode(&pool[..len])).collect();
    let (mut writes, mut out) = (pool.chunks_exact(len).cycle(), vec![0; len]);
    let encode = speed(len, || drop(black_box(writes.next().map(|bytes| stripe.encode(bytes)))));
    let verify = speed(len, || {
        for (seat, bytes) in &sealed[..k] {
            assert_eq!(stripe.verify(*seat, stripe.all_blocks(*seat), black_box(bytes)), Ok(()));
        }
    });
    let scatter = speed(len, || {
        for (seat, bytes) in &sealed[..k] {
            stripe.scatter(*seat, stripe.all_blocks(*seat), bytes, stripe.range.clone(), black_box(&mut out));
        }
    });
    let lost = stripe.seats_for(stripe.range.clone())[0];
    let others: Vec<_> = sealed.iter().filter(|(seat, _)| *seat != lost).cloned().collect();
    let rebuild = speed(len, || drop(black_box(stripe.rebuild(lost, stripe.all_blocks(lost), &others))));
    println!(
        "{} {:7} {len:9} {encode:8.2} {verify:8.2} {scatter:8.2} {rebuild:8.2}",
        stripe.code, stripe.chunk.unit
    );
}

fn speed(len: usize, mut work: impl FnMut()) -> f64 {
    let (start, mut bytes) = (Instant::now(), 0);
    while start.elapsed() < Duration::from_millis(300) {
        (0..16).for_each(|_| work());
        bytes += 16 * len;
    }
    bytes as f64 / start.elapsed().as_secs_f64() / f64::from(1 << 30)
}
