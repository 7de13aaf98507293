use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use harness::{Cluster, Node, Plan, wait_until};

use super::{OLD_CHECKPOINT, await_status, row, servers, under_load, with_grace};
use crate::fixture::{Kept, Running, command, json, launch};

/// Starts a daemon that serves HTTP, in place of the harness's, and gives the address.
pub fn restart_with_http(cluster: &Cluster, node: Node) -> (Running, String) {
    let listen = cluster.address(node);
    let host = listen.rsplit_once(':').unwrap().0;
    let http = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string();
    let role = if matches!(node, Node::Meta(_)) { "meta" } else { "store" };
    cluster.stop(node).unwrap();
    let words = format!("{role} --dir {} --listen {listen} --http {http}", cluster.home(node).display());
    let daemon = Running::start(command(cluster, &words).env("STRIPELINE_LOG", "off"));
    wait_until("the status page", || Ok(TcpStream::connect(&http).is_ok())).unwrap();
    cluster.wait_healthy().unwrap();
    (daemon, http)
}

pub fn request(address: &str, line: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "{line} HTTP/1.1\r\nHost: {address}\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

/// The status page, once a browser has drawn it.
pub fn browse(cluster: &Cluster, http: &str) -> String {
    let mut browser = Command::new("chromium");
    browser.args([
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--disable-background-networking",
        "--dump-dom",
    ]);
    browser.args([
        "--virtual-time-budget=1000",
        &format!("--user-data-dir={}/browser", cluster.dir().display()),
    ]);
    String::from_utf8(browser.arg(format!("http://{http}/")).output().unwrap().stdout).unwrap()
}

/// The value of the first sample whose name and labels start so.
fn sample(metrics: &str, start: &str) -> Option<f64> {
    metrics.lines().find(|line| line.starts_with(start))?.rsplit(' ').next()?.parse().ok()
}

#[test]
fn health_is_not_ok_straight_after_a_kill_a_freeze_or_a_missed_write() {
    let cluster = launch(with_grace(5, "1h"));
    cluster.pause(Node::Store(3)).unwrap();
    assert_eq!(cluster.status().unwrap()["health"], "degraded");
    cluster.resume(Node::Store(3));
    cluster.wait_healthy().unwrap();

    cluster.kill(Node::Store(4)).unwrap();
    let status = cluster.status().unwrap();
    assert_eq!([&status["health"], &row(&cluster, &status, 4)["state"]], ["degraded", "down"]);
    assert!(
        cluster
            .run(&["status"])
            .unwrap()
            .contains(&format!("({}) has not answered", cluster.address(Node::Store(4))))
    );

    Kept::write(&cluster, OLD_CHECKPOINT);
    cluster.start(Node::Store(4)).unwrap();
    let first_ok = await_status(&cluster, "healing", |status| status["health"] == "ok");
    let healed = &row(&cluster, &first_ok, 4)["traffic"]["healed_bytes"];
    assert!(healed.as_u64().unwrap() > 40 << 20, "{first_ok:#}");
    assert_eq!(json(&cluster, "fsck")["weakened_records"], 0);
}

#[test]
fn df_shows_where_the_bytes_are_and_top_names_the_busy_client() {
    let cluster = launch(Plan::servers(5));
    Kept::write(&cluster, OLD_CHECKPOINT);
    let df = json(&cluster, "df");
    let each = servers(&df).iter().map(|row| row["used_bytes"].as_u64().unwrap());
    assert!(each.clone().all(|used| used > 40 << 20) && df["used_bytes"] == each.sum::<u64>(), "{df:#}");

    under_load(&cluster, || {
        wait_until("a busy client", || {
            Ok(json(&cluster, "top")["clients"][0]["rates"]["write_bytes"].as_u64() > Some(0))
        })
        .unwrap();
        assert!(cluster.run(&["top"]).unwrap().contains("\n127.0.0.1 "));
    });
}

#[test]
fn daemons_serve_their_own_metrics_and_all_that_the_alert_rules_use() {
    let cluster = launch(Plan::servers(5));
    let (_meta, meta) = restart_with_http(&cluster, Node::Meta(0));
    let (_store, store) = restart_with_http(&cluster, Node::Store(4));
    wait_until("the metadata node to lead", || {
        Ok(cluster.status()?["leader"] == cluster.address(Node::Meta(0)))
    })
    .unwrap();
    Kept::write(&cluster, OLD_CHECKPOINT);
    assert!(sample(&request(&store, "GET /metrics"), "stripeline_store_written_bytes_total") > Some(40e6));
    assert!(
        sample(&request(&meta, "GET /metrics"), "stripeline_meta_requests_total{kind=\"Heartbeat\"}")
            > Some(0.0)
    );
    for (daemon, stage) in [(&store, "store_commit"), (&meta, "leader_commit"), (&meta, "leader_request")] {
        let metrics = request(daemon, "GET /metrics");
        let count = sample(&metrics, &format!("stripeline_stage_seconds_count{{stage=\"{stage}\"}}"));
        let all =
            sample(&metrics, &format!("stripeline_stage_seconds_bucket{{le=\"+Inf\",stage=\"{stage}\"}}"));
        assert!(count > Some(0.0) && count == all, "{stage} is not in {metrics}");
    }

    cluster.kill(Node::Store(3)).unwrap();
    let metrics = request(&store, "GET /metrics/cluster");
    assert_eq!(sample(&metrics, "stripeline_health{state=\"degraded\"}"), Some(1.0));
    let rules = include_str!("../../../../../packaging/alerts.yml");
    let words = rules.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("stripeline_")).collect::<BTreeSet<_>>() {
        assert!(sample(&metrics, name).is_some(), "{name} is not in {metrics}");
    }
    assert!(request(&store, "POST /").starts_with("HTTP/1.1 405"));
    assert!(request(&store, "GET /../key").starts_with("HTTP/1.1 404"));
}

#[test]
fn idle_connections_do_not_keep_a_scraper_waiting_for_their_end() {
    let cluster = launch(Plan::servers(4));
    let (_store, http) = restart_with_http(&cluster, Node::Store(3));
    let idle = Vec::from_iter((0..96).map(|_| std::net::TcpStream::connect(&http).unwrap()));
    assert!(request(&http, "GET /metrics").starts_with("HTTP/1.1 200"));
    let is_open = |stream: &std::net::TcpStream| {
        stream.set_nonblocking(true).unwrap();
        stream.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    assert!(!is_open(&idle[0]) && is_open(&idle[70]));
}

#[test]
fn a_browser_shows_the_health_and_the_server_that_is_down() {
    let cluster = launch(with_grace(5, "1h"));
    let (_store, http) = restart_with_http(&cluster, Node::Store(4));
    cluster.kill(Node::Store(3)).unwrap();

    let page = browse(&cluster, &http);
    assert!(page.contains("<title>Stripeline: degraded</title>"), "{page}");
    assert!(page.contains(&format!("({}) has not answered", cluster.address(Node::Store(3)))), "{page}");
    assert_eq!(
        [r#"class="server up""#, r#"class="server down""#].map(|tile| page.matches(tile).count()),
        [4, 1]
    );
    assert_eq!(page.matches("<polyline").count(), 3);
}

#[test]
fn status_shows_the_build_that_each_node_reports_as_its_version() {
    let cluster = launch(Plan::servers(5));
    let version = cluster.run(&["--version"]).unwrap();
    let build = version.trim().strip_prefix("stripeline ").unwrap();
    assert!(build.contains(&format!("wire format {}", transport::WIRE_VERSION)), "{build}");
    let metadata_node = cluster.address(Node::Meta(0));
    let status =
        await_status(&cluster, "its build", |status| status["metadata_builds"][&metadata_node] == build);
    assert!(super::servers(&status).iter().all(|server| server["build"] == build));
    assert!(cluster.run(&["status"]).unwrap().contains(&format!("{build} on every node")));
}
