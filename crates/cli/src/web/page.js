// Draws status.json every two seconds, and checkpoints.json every five. Text from the cluster is only ever inserted as text.
"use strict";

const SVG = "http://www.w3.org/2000/svg";
const MOST_LABELLED_SERVERS = 128;
const byId = (id) => document.getElementById(id);

function make(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function shape(tag, attributes, text = "") {
  const element = document.createElementNS(SVG, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(text);
  return element;
}

function bytes(count) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const power = Math.floor(Math.log2(Math.max(count, 1)) / 10);
  const value = count / 1024 ** power;
  return `${value.toFixed(power > 0 && value < 10 ? 1 : 0)} ${units[power]}`;
}

const rate = (count) => `${bytes(count)}/s`;
const latency = (micros) => (micros ? `${(micros / 1000).toFixed(micros < 1e4 ? 1 : 0)} ms` : "");
const throughput = ({ rates }) => rates.write_bytes + rates.read_bytes + rates.heal_bytes;

function drawFigures(status) {
  const now = status.history.at(-1) ?? { write_bytes: 0, read_bytes: 0 };
  const up = status.servers.filter((server) => !["down", "replaced"].includes(server.state));
  const whole = status.groups - status.degraded_groups - status.unavailable_groups;
  const figures = [
    ["Writing", rate(now.write_bytes)],
    ["Reading", rate(now.read_bytes)],
    ["Servers up", `${up.length} of ${status.servers.length}`],
    ["Groups whole", `${whole} of ${status.groups}`],
    ["Used", bytes(status.used_bytes)],
    ["Free", bytes(status.free_bytes)],
  ];
  const tile = ([name, value]) => make("div", "", make("small", "", name), make("b", "", value));
  byId("figures").replaceChildren(...figures.map(tile));
}

function drawRebuild({ done_bytes, remaining_bytes, bytes_per_second, seats_filling, seats_waiting }) {
  const total = done_bytes + remaining_bytes;
  byId("rebuild").hidden = remaining_bytes + seats_filling + seats_waiting === 0;
  byId("rebuild-bar").value = total ? done_bytes / total : 0;
  byId("rebuild-text").textContent =
    `${bytes(done_bytes)} of ${bytes(total)}, at ${rate(bytes_per_second)}; ` +
    `${seats_filling} seats being filled, ${seats_waiting} more to move`;
}

function drawChart(history) {
  const chart = byId("chart");
  const [left, right, top, bottom] = [76, chart.clientWidth - 4, 8, chart.clientHeight - 20];
  const peak = Math.max(1 << 20, ...history.flatMap(Object.values));
  const ceiling = 2 ** Math.ceil(Math.log2(peak));
  const span = Math.max(1, Math.ceil(history.length / 60)) * 60;
  const x = (secondsAgo) => right - (secondsAgo / span) * (right - left);
  const y = (value) => bottom - (value / ceiling) * (bottom - top);

  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    shape("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
    shape("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, rate(value)),
  ]);
  const times = [
    shape("text", { x: left, y: bottom + 16 }, `${span / 60} min ago`),
    shape("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now"),
  ];
  const lines = ["heal", "read", "write"].map((kind) => {
    const point = (sample, index) => `${x(history.length - 1 - index)},${y(sample[`${kind}_bytes`])}`;
    return shape("polyline", { class: kind, points: history.map(point).join(" ") });
  });
  chart.replaceChildren(...grid, ...times, ...lines);
}

function serverTile(server, busiest) {
  const flags = [server.state, server.slow && "slow", server.full && "full"].filter(Boolean);
  const remark = flags.findLast((flag) => flag !== "up") ?? "";
  const micros = Math.max(server.rates.write_micros, server.rates.read_micros);
  const flow = throughput(server) ? rate(throughput(server)) : remark ? "" : "idle";
  const figures = make("p", "", make("span", "", flow), make("em", "", remark), make("span", "", latency(micros)));
  const tile = make("div", `server ${flags.join(" ")}`, make("b", "", server.address), figures, make("div", "disk"));
  tile.style.setProperty("--load", throughput(server) / busiest);
  tile.style.setProperty("--full", `${(100 * server.used_bytes) / (server.used_bytes + server.free_bytes || 1)}%`);
  tile.title = [server.address, server.id, server.domain, flags.join(", "), flow, latency(micros)].filter(Boolean).join("\n");
  return tile;
}

function drawServers(servers) {
  const busiest = Math.max(1, ...servers.map(throughput));
  byId("servers").classList.toggle("many", servers.length > MOST_LABELLED_SERVERS);
  byId("servers").replaceChildren(...servers.map((server) => serverTile(server, busiest)));
}

function drawClients(clients) {
  const row = ({ address, rates }) => {
    const writing = [rate(rates.write_bytes), latency(rates.write_micros)];
    const reading = [rate(rates.read_bytes), latency(rates.read_micros)];
    return make("tr", "", ...[address, ...writing, ...reading].map((text) => make("td", "", text)));
  };
  byId("busy").hidden = clients.length === 0;
  byId("clients").replaceChildren(...clients.slice(0, 8).map(row));
}

const duration = (seconds) => (seconds < 1 ? `${(seconds * 1000).toFixed(0)} ms` : `${seconds.toFixed(1)} s`);
const CAUSES = { disks: "none: the disks set the pace", network: "none: the network set the pace" };
// The checkpoint that the reader has chosen, as JSON has no id for it. Until then it is the newest.
let chosen = null;
const identity = (checkpoint) => `${checkpoint.began} ${checkpoint.opened.half} ${checkpoint.nodes[0]?.name}`;

// One bar for each node, the last at the bottom. Bars too thin for their names keep them as tooltips.
function drawTimeline({ nodes, node_count, seconds }) {
  const chart = byId("timeline");
  const step = Math.max(2, Math.min(20, Math.floor(400 / nodes.length)));
  const isLabelled = step >= 12;
  const [left, right, bottom] = [isLabelled ? 170 : 20, chart.clientWidth - 4, nodes.length * step];
  const x = (time) => left + (time / (seconds || 1)) * (right - left);
  const grid = [0, 0.25, 0.5, 0.75, 1].flatMap((part) => [
    shape("line", { x1: x(part * seconds), x2: x(part * seconds), y1: 0, y2: bottom + 4 }),
    shape("text", { x: x(part * seconds), y: bottom + 16, "text-anchor": part < 1 ? "middle" : "end" }, duration(part * seconds)),
  ]);
  const bar = ({ name, began, opened, written, closed, starved }, index) => {
    const [y, height] = [index * step, step > 4 ? step - 3 : step];
    const piece = (kind, from, to, share = 1) =>
      shape("rect", { class: kind, x: x(from), width: Math.max(0, x(to) - x(from)), y: y + height * (1 - share), height: height * share });
    const group = shape("g", { class: "node" });
    group.append(
      shape("title", {}, `${name}\nopened at ${duration(opened)}, written at ${duration(written)}, closed at ${duration(closed)}\nstarved for ${duration(starved)}`),
      piece("heal", began, Math.min(opened, written)),
      piece("write", Math.min(opened, written), written),
      piece("read", written, closed),
      piece("starved", began, began + starved, 0.4),
    );
    if (isLabelled) group.append(shape("text", { x: left - 8, y: y + height - 3, "text-anchor": "end" }, name.slice(-26)));
    return group;
  };
  chart.setAttribute("height", bottom + 20);
  chart.replaceChildren(...grid, ...nodes.map(bar));
  const sample = nodes.length < node_count ? `${nodes.length} of ${node_count}; ` : "";
  byId("timeline-text").textContent = `${sample}the last was ${nodes.at(-1)?.name}`;
}

function drawCheckpoints(checkpoints) {
  byId("recent").hidden = checkpoints.length === 0;
  const shown = checkpoints.find((checkpoint) => identity(checkpoint) === chosen) ?? checkpoints[0];
  const row = (checkpoint) => {
    const { began, node_count, closed, seconds, cause, server } = checkpoint;
    const why = [CAUSES[cause] ?? cause?.replace("_", " "), server].filter(Boolean).join(": ");
    const figures = [node_count, bytes(checkpoint.bytes), ...[closed.half, closed.p90, closed.all].map(duration)];
    const cells = [new Date(began).toLocaleString(), ...figures, rate(checkpoint.bytes / (seconds || 1)), why];
    const element = make("tr", checkpoint === shown ? "chosen" : "", ...cells.map((text) => make("td", "", text)));
    element.onclick = () => {
      chosen = identity(checkpoint);
      drawCheckpoints(checkpoints);
    };
    return element;
  };
  byId("checkpoints").replaceChildren(...checkpoints.map(row));
  if (shown) drawTimeline(shown);
}

async function refreshCheckpoints() {
  const checkpoints = await fetch("checkpoints.json").then((response) => response.json()).catch(() => null);
  setTimeout(refreshCheckpoints, 5000);
  if (checkpoints) drawCheckpoints(checkpoints);
}

function draw(status) {
  byId("health").textContent = byId("health").className = status.health;
  byId("findings").replaceChildren(...status.findings.map((finding) => make("li", "", finding)));
  document.title = `Stripeline: ${status.health}`;
  // Without the metadata service there are no figures. The last ones stay, greyed.
  document.body.classList.toggle("stale", !status.leader);
  if (!status.leader) return;
  byId("summary").textContent = `${status.groups} groups of ${status.code}, metadata led by ${status.leader}`;
  drawFigures(status);
  drawRebuild(status.rebuild);
  drawChart(status.history);
  drawServers(status.servers);
  drawClients(status.clients);
}

async function refresh() {
  const silent = { health: "unknown", findings: ["The daemon that serves this page does not answer."] };
  const status = await fetch("status.json").then((response) => response.json()).catch(() => silent);
  setTimeout(refresh, 2000);
  draw(status);
}

refresh();
refreshCheckpoints();
