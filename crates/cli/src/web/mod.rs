//! What a daemon serves over HTTP: its own metrics, the cluster's, and the status page.
//!
//! All of it is read-only, and none of it names a file or a job. There is no authentication, so nothing listens
//! unless `--http` says where; and however many ask, the metadata service is asked each question once a second at most.

mod cluster;
mod metrics;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use client::{MetaError, MetaLink, Servers};
use hyper::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use protocol::cluster::GetStatus;
use protocol::status::Status;
use protocol::timelines::{Checkpoint, ListCheckpoints, MINOR_BYTES};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use transport::Handshakes;

use self::metrics::Metrics;
use crate::{admin, values};

const MOST_CONNECTIONS: usize = 32;
const MOST_REQUEST_BYTES: usize = 16 << 10;
const CONNECTION_LIFE: Duration = Duration::from_secs(15);
const STATUS_DEADLINE: Duration = Duration::from_secs(5);
const STATUS_LIFE: Duration = Duration::from_secs(1);
/// The page draws so many checkpoints, and so many nodes of each.
const CHECKPOINTS_SHOWN: u32 = 12;
const NODES_SHOWN: u32 = 256;
const CHECKPOINTS_LIFE: Duration = Duration::from_secs(2);

/// The flag that turns it on.
#[derive(clap::Args)]
pub struct Web {
    /// Serve Prometheus metrics and the status page here, to anyone who can reach it [default: nowhere]
    #[arg(long, env = "STRIPELINE_HTTP", value_name = "HOST:PORT", value_parser = values::address)]
    http: Option<String>,
}

/// A port that is bound, if one was asked for. A daemon binds it first, so that a mistake stops it early.
pub struct Port(Option<TcpListener>);

type Latest = (Instant, Arc<Result<Status, MetaError>>);

/// The pages, and where their figures come from.
pub struct Site {
    own_metrics: Box<dyn Fn(&mut Metrics) + Send + Sync>,
    link: MetaLink,
    latest: Mutex<Option<Latest>>,
    checkpoints: Mutex<Option<(Instant, String)>>,
}

impl Web {
    pub async fn listen(&self) -> Result<Port> {
        let Some(address) = &self.http else { return Ok(Port(None)) };
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot serve HTTP at {address}"))?;
        tracing::info!("the status page is at http://{address}/");
        Ok(Port(Some(listener)))
    }
}

impl Port {
    /// Serves for a metadata node or a storage server, until the process ends.
    pub fn serve_node(self, link: &MetaLink, meter: impl Fn() -> node::Counters + Send + Sync + 'static) {
        self.serve(link, move |metrics| metrics.add_node(meter()));
    }

    /// Serves for a mount, until the process ends.
    pub fn serve_mount(self, link: &MetaLink, servers: Servers) {
        self.serve(link, move |metrics| {
            metrics.counter(
                "client_skipped_fragments",
                "Fragments left to healing",
                servers.skipped() as f64,
            );
        });
    }

    /// The link is the daemon's own, which knows the voters even when every node of `--meta` is down.
    fn serve(self, link: &MetaLink, own_metrics: impl Fn(&mut Metrics) + Send + Sync + 'static) {
        if let Some(listener) = self.0 {
            let site = Site {
                own_metrics: Box::new(own_metrics),
                ..Site::new(link.with_deadline(Some(STATUS_DEADLINE)))
            };
            tokio::spawn(accept(listener, Arc::new(site)));
        }
    }
}

/// With too many connections, the machine that has the most loses its oldest. So idle ones cannot keep a scraper out.
async fn accept(listener: TcpListener, site: Arc<Site>) {
    let connections = Handshakes::new(MOST_CONNECTIONS);
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(Duration::from_secs(1)).await;
            continue;
        };
        let (site, (entry, pushed_out)) = (site.clone(), connections.add(&peer.to_string()));
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = site.converse(stream) => drop(entry),
                _ = pushed_out => {}
            }
        });
        // Lets those that were pushed out close, so that a flood cannot use up the daemon's descriptors.
        tokio::task::yield_now().await;
    }
}

impl Site {
    /// The site of a daemon that has no metrics of its own.
    pub fn new(link: MetaLink) -> Self {
        Self { own_metrics: Box::new(|_| {}), link, latest: Mutex::default(), checkpoints: Mutex::default() }
    }

    /// Answers one request, or gives up on it.
    pub async fn converse(&self, stream: impl AsyncRead + AsyncWrite + Unpin) {
        let service = service_fn(|request| async move {
            Ok::<_, Infallible>(self.respond(request.method(), request.uri().path()).await)
        });
        let mut http = http1::Builder::new();
        http.keep_alive(false).max_buf_size(MOST_REQUEST_BYTES);
        _ = timeout(CONNECTION_LIFE, http.serve_connection(TokioIo::new(stream), service)).await;
    }

    async fn respond(&self, method: &Method, path: &str) -> Response<String> {
        if !matches!(*method, Method::GET | Method::HEAD) {
            return refusal(StatusCode::METHOD_NOT_ALLOWED);
        }
        match path {
            "/" => document("text/html; charset=utf-8", include_str!("page.html")),
            "/page.css" => document("text/css", include_str!("page.css")),
            "/page.js" => document("text/javascript; charset=utf-8", include_str!("page.js")),
            "/status.json" => {
                let status = self.status().await;
                let json =
                    status.as_ref().as_ref().map_or_else(admin::status::unreachable_json, admin::status_json);
                document("application/json", json.to_string())
            }
            "/checkpoints.json" => document("application/json", self.checkpoints().await),
            "/metrics" => {
                let mut metrics = Metrics::of_this_process();
                (self.own_metrics)(&mut metrics);
                document(metrics::CONTENT_TYPE, metrics.encode())
            }
            "/metrics/cluster" => {
                let status = self.status().await;
                document(metrics::CONTENT_TYPE, cluster::metrics(status.as_ref().as_ref().ok()).encode())
            }
            _ => refusal(StatusCode::NOT_FOUND),
        }
    }

    /// It is `null` if the metadata service does not answer.
    async fn checkpoints(&self) -> String {
        let mut latest = self.checkpoints.lock().await;
        if let Some((_, json)) = latest.as_ref().filter(|(when, _)| when.elapsed() < CHECKPOINTS_LIFE) {
            return json.clone();
        }
        let query = ListCheckpoints {
            most: CHECKPOINTS_SHOWN,
            most_nodes: NODES_SHOWN,
            ..ListCheckpoints::default()
        };
        let public = |listed: Vec<Checkpoint>| {
            let large = listed.iter().filter(|it| it.writes.total().bytes >= MINOR_BYTES);
            Vec::from_iter(large.map(admin::explain::json::public))
        };
        let json = serde_json::json!(self.link.call(query).await.ok().map(public)).to_string();
        latest.insert((Instant::now(), json)).1.clone()
    }

    async fn status(&self) -> Arc<Result<Status, MetaError>> {
        let mut latest = self.latest.lock().await;
        if let Some((_, status)) = latest.as_ref().filter(|(when, _)| when.elapsed() < STATUS_LIFE) {
            return status.clone();
        }
        let status = Arc::new(self.link.call(GetStatus).await);
        *latest = Some((Instant::now(), status.clone()));
        status
    }
}

fn document(kind: &'static str, body: impl Into<String>) -> Response<String> {
    let mut response = Response::new(body.into());
    let headers =
        [(CONTENT_TYPE, kind), (CACHE_CONTROL, "no-store"), (CONTENT_SECURITY_POLICY, "default-src 'self'")];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

fn refusal(code: StatusCode) -> Response<String> {
    let mut response = document("text/plain", format!("{code}\n"));
    *response.status_mut() = code;
    response
}
