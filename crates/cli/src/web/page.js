// Draws status.json every two seconds. Text from the cluster is only ever inserted as text.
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
