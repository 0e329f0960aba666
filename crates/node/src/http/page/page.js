// The status page: it draws /v1/overview twice a second. All text goes in as text, never as markup.

const $ = (id) => document.getElementById(id);
const show = (id, text) => ($(id).textContent = text);
const count = (number) => number.toLocaleString("en");

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power && 1)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

function span(seconds) {
  if (seconds < 120) return `${Math.round(seconds)}\u00a0s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)}\u00a0min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${Math.round(seconds / 86400)} days`;
}

function fillTable(id, rows) {
  $(id).replaceChildren();
  for (const cells of rows) {
    const row = $(id).insertRow();
    for (const text of cells) row.insertCell().textContent = text;
  }
}

function heightTrouble({ lag, block_age_ms, ready }) {
  if (lag > 1) return `${count(lag)} behind the newest block`;
  if (block_age_ms >= 10000) return `No new block for ${span(block_age_ms / 1000)}`;
  return ready ? null : "Not in touch with the chain";
}

function duty({ role, voting, standby, ready, first_vote }) {
  if (voting) return "Voting";
  if (standby) return "On standby";
  if (first_vote === "waits_for_copies") return "Filling first";
  if (role === "validator") return "Not voting";
  return ready ? "Following" : "Not yet";
}

function fillRate({ complete, fill_rate, fill_seconds_left, fill_off }) {
  if (complete) return "The whole state";
  if (fill_off) return "The fill is off";
  if (fill_seconds_left === null) return "Not growing";
  return `${(100 * fill_rate).toPrecision(2)}% a second, ${span(fill_seconds_left)} left`;
}

function drawStatus(status) {
  for (const phase of $("phases").children) phase.ariaCurrent = phase.dataset.phase === status.phase;
  const build = [status.commit ?? [], status.features].flat().join(", ");
  show("identity", `${status.role} on chain ${status.chain_id.slice(0, 8)}, release ${status.version} (${build}), protocol ${status.protocol}`);
  show("height", status.height === null ? "–" : count(status.height));
  const trouble = heightTrouble(status);
  show("lag", trouble ?? "In step with the chain");
  $("lag").classList.toggle("trouble", trouble !== null);
  show("duty", duty(status));
  $("duty").classList.toggle("trouble", status.role === "validator" && !status.voting && !status.standby);
  $("follower").hidden = status.role !== "follower" || status.phase === "starting";
  const uptime = span(Math.max(0, Date.now() - status.started_ms) / 1000);
  show("uptime", `${status.ready ? "Answering" : "Refusing"} queries, up ${uptime}`);
  $("disk").hidden = !status.disk?.low;
  if (status.disk?.low) show("disk", `The disk is nearly full: ${size(status.disk.free_bytes)} left. Make room, or the node stops.`);
  $("scarce").hidden = !status.do_not_replace_next;
  show("scarce", `Do not replace the next validator: ${status.do_not_replace_next}.`);
  $("host").hidden = status.host_warnings.length === 0;
  show("host", `This machine will make the node late: ${status.host_warnings.map((it) => it.message).join("; ")}.`);
  // Rounded down, so that only a complete state shows 100%.
  show("fill", `${(status.complete ? 100 : Math.min(999, Math.floor(1000 * status.fill)) / 10).toFixed(1)}%`);
  show("rate", fillRate(status));
  $("progress").value = status.fill;
  show("received", size(status.bytes_received));
  show("sent", `${size(status.bytes_sent)} sent`);
  const purposes = Object.entries(status.bytes_by_purpose);
  const used = purposes.filter(([, { received, sent }]) => received + sent > 0);
  fillTable("traffic", used.map(([name, { received, sent }]) => [name.replace("_", " "), size(received), size(sent)]));
}

function drawMap(held) {
  const canvas = $("map");
  const { color, borderTopColor } = getComputedStyle(canvas);
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const columns = 2 ** Math.ceil(Math.log2(2 * held.length) / 2);
  const [width, height] = [canvas.width / columns, canvas.height / Math.ceil(held.length / columns)];
  const pen = canvas.getContext("2d");
  held.forEach((share, index) => {
    const [x, y] = [(index % columns) * width, Math.floor(index / columns) * height];
    const [left, top] = [Math.round(x), Math.round(y)];
    for (const [style, alpha] of [[borderTopColor, 1], [color, share < 1 ? 0.7 * share : 1]]) {
      [pen.fillStyle, pen.globalAlpha] = [style, alpha];
      pen.fillRect(left, top, Math.round(x + width) - left - 1, Math.round(y + height) - top - 1);
    }
  });
}

// The four stages in which these votes spent most time, each with its mean.
function longestStages(votes) {
  const means = {};
  for (const [stage, ms] of votes.flatMap((vote) => Object.entries(vote.stages_ms))) {
    means[stage] = (means[stage] ?? 0) + ms / votes.length;
  }
  const longest = Object.entries(means).sort((a, b) => b[1] - a[1]).slice(0, 4);
  return longest.map(([stage, ms]) => `${stage} ${Math.round(ms)}\u00a0ms`).join(", ");
}

function drawVotes(votes) {
  const name = ({ height, epoch, view }) => (height ? `Block ${count(height)}` : `View ${view} of epoch ${epoch}`);
  const verdict = ({ outcome, reason, delay_ms }) =>
    ({ pending: "deciding", abstained: `abstained: ${reason}` })[outcome] ?? `voted after ${delay_ms} ms`;
  const story = (vote) => [verdict(vote), longestStages([vote])].filter(Boolean).join("; ");
  const timed = votes.filter((vote) => Object.keys(vote.stages_ms).length > 0);
  show("stages", timed.length > 0 ? `On average: ${longestStages(timed)}` : "");
  $("votes").replaceChildren(...votes.map((vote) => {
    const bar = Object.assign(document.createElement("i"), { className: vote.outcome });
    bar.style.height = `${vote.outcome === "abstained" ? 100 : Math.min(100, vote.delay_ms / 10)}%`;
    bar.title = `${name(vote)}: ${story(vote)}`;
    return bar;
  }));
  for (const outcome of ["on_time", "late", "abstained"]) {
    show(outcome, votes.filter((vote) => vote.outcome === outcome).length);
  }
  const misses = votes.filter(({ outcome }) => outcome === "late" || outcome === "abstained");
  fillTable("misses", misses.slice(-3).reverse().map((vote) => [name(vote), story(vote)]));
}

function drawValidators({ quorum_margin: margin, next_switch: next, protocols }, missing) {
  const outlook = margin > 0 ? `${margin} more may fail before the chain halts.`
    : margin === 0 ? "One more failure halts the chain." : `Unless this node is cut off, the chain is halted until ${-margin} more sign.`;
  const summary = `${missing.length ? `${missing.length} not` : "All are"} signing. ${outlook}`;
  show("margin", margin === null ? "It is not known yet who is signing." : summary);
  $("quorum").hidden = margin === null || margin > 0;
  show("quorum", `Validators: ${summary}`);
  fillTable("missing", missing.map((it) => [`${it.mesh_address} (${it.mesh_key.slice(0, 8)})`, it.state_port_closed ? "state port closed" : it.connected ? "connected, not signing" : "unreachable"]));
  $("upgrade").hidden = !next || protocols.includes(next.protocol);
  if (next) show("upgrade", `Upgrade this node: the chain switches to protocol ${next.protocol} in epoch ${count(next.epoch)}.`);
}

function drawPeers(peers) {
  show("connected", `· ${peers.filter((peer) => peer.connected).length} of ${peers.length} connected`);
  // By address, so that the rows keep still.
  peers.sort((a, b) => a.address.localeCompare(b.address, "en", { numeric: true }));
  const distance = (ms) => (ms === null ? "–" : `${Math.round(ms)} ms`);
  fillTable("peers", peers.map((peer) => [peer.address, peer.connected ? distance(peer.round_trip_ms) : "not connected"]));
}

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(4000) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.retryable ? `${body.message}. Try again.` : body.message);
  return body;
}

async function refresh() {
  const overview = await get("v1/overview").catch(() => null);
  $("offline").hidden = overview !== null;
  setTimeout(refresh, document.hidden ? 5000 : 500);
  if (!overview) return;
  drawStatus(overview.status);
  drawMap(overview.held);
  drawVotes(overview.votes.slice(-60));
  drawValidators(overview.status, overview.missing);
  drawPeers(overview.peers);
}

$("lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  show("answer", "Asking…");
  try {
    const { exists, balance, nonce, height } = await get(`v1/accounts/${$("address").value.trim()}`);
    const account = exists ? `Balance ${count(BigInt(balance))}, nonce ${nonce},` : "No such account";
    show("answer", `${account} at final height ${count(height)}`);
  } catch (error) {
    show("answer", `No answer: ${error.message}`);
  }
});

refresh();
