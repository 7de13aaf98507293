//! The status page. A stranger sends it anything, and the status that it shows is forged too.

use std::time::Duration;

use client::MetaLink;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::time::timeout;

use crate::site::{NAMES, address, key, show};
use crate::{Tape, liar, simulate};

/// No caller may hold its place for longer.
const PATIENCE: Duration = Duration::from_secs(20);
const METHODS: [&str; 4] = ["GET ", "GET ", "HEAD ", "POST "];
const PATHS: [&str; 8] = [
    "/",
    "/page.js",
    "/status.json",
    "/checkpoints.json",
    "/metrics",
    "/metrics/cluster",
    "http://a/..?%",
    "*",
];
const VERSIONS: [&str; 4] = [" HTTP/1.1\r\n", " HTTP/1.1\r\n", " HTTP/1.0\n", " HTTP/2.0\r\n"];
const HEADERS: [&str; 8] = [
    "Host: a\r\n",
    "Content-Length: 5\r\n",
    "Content-Length: 18446744073709551613\r\n",
    "Transfer-Encoding: chunked\r\n",
    "Expect: 100-continue\r\n",
    "Connection: upgrade\r\nUpgrade: h2c\r\n",
    "\r\n",
    "ffffffffffffffff\r\n",
];

pub(crate) fn browse(tape: &mut Tape) {
    let mut request = [tape.word(&METHODS), tape.word(&PATHS), tape.word(&VERSIONS)].concat();
    (0..tape.below(5)).for_each(|_| request.extend(tape.word(&HEADERS)));
    request.extend(b"\r\n");
    if tape.below(4) == 0 {
        tape.garble(&mut request);
    }
    show(&String::from_utf8_lossy(&request));
    let width = tape.pick(&[61, 1 << 16]);
    simulate(async |world| {
        let _service = liar::serve(&world, tape).await;
        let link = MetaLink::new(&world.node("web").boot(), vec![address(NAMES[0])], key());
        let site = cli::Site::new(link);
        exchange(&site, &request, width).await;
        assert!(exchange(&site, b"GET / HTTP/1.1\r\n\r\n", 1 << 16).await.starts_with(b"HTTP/1.1 200"));
    });
}

/// Sends a request through a pipe of this width, which it never closes, and gives the response.
async fn exchange(site: &cli::Site, request: &[u8], width: usize) -> Vec<u8> {
    let (near, far) = duplex(width);
    let ((mut reader, mut writer), mut response) = (tokio::io::split(near), Vec::new());
    let talk = async {
        tokio::join!(biased; site.converse(far), writer.write_all(request), reader.read_to_end(&mut response))
    };
    drop(timeout(PATIENCE, talk).await.expect("the site hangs up"));
    response
}
