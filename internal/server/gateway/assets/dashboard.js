// Renders GET /v1/dashboard. Peers choose some of its strings, so every value enters the page as a text node.

const refreshPeriodMs = 2000;
// leavingRefreshPeriodMs is well below the 2 s for which a node answers after its leave.
const leavingRefreshPeriodMs = 500;
const requestTimeoutMs = 10000;
const maxListedCauseCount = 10;
const ringSize = 1n << 256n;
const ringRadius = 135;
// minLabelSpacing is the least distance between two labels on the ring, as a fraction of a turn.
const minLabelSpacing = 0.04;

function populate(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}
const createHtml = (tag, attributes, ...children) => populate(document.createElement(tag), attributes, children);
const createSvg = (tag, attributes, ...children) => populate(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// setContent leaves an unchanged element in place, which preserves its text selection.
function setContent(id, ...children) {
  const current = document.getElementById(id);
  const updated = populate(current.cloneNode(), {}, children);
  if (!updated.isEqualNode(current)) current.replaceWith(updated);
}

function setTable(id, headings, rows) {
  const createRow = (tag, cells) => createHtml("tr", {}, cells.map((cell) => createHtml(tag, {}, cell)));
  setContent(id, rows.length && headings.length ? createRow("th", headings) : [], rows.map((cells) => createRow("td", cells)));
}

const formatCount = (count) => count.toLocaleString("en");
const formatPercent = (fraction) => fraction.toLocaleString("en", { style: "percent", maximumSignificantDigits: 3 });
const formatTime = (unixSeconds) => new Date(unixSeconds * 1000).toLocaleTimeString();

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(byteCount, 1)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

function formatSeconds(seconds) {
  const minutes = Math.floor(seconds / 60);
  return minutes < 2 ? `${seconds} s` : minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

function createSegment(className, fraction) {
  const segment = createHtml("span", { class: className });
  segment.style.width = `${100 * fraction}%`;
  return segment;
}

const createLegend = (className, label) => [createHtml("span", { class: className }, "■ "), label];
const createId = (hex, className = "") => createHtml("code", { title: hex, class: className }, hex.slice(0, 8));
const createRange = (range) => [createId(range.first), "\u2060–\u2060", createId(range.last)];
const parseHex = (hex) => BigInt(`0x${hex}`);
const divide = (numerator, denominator) => Number(numerator) / Number(denominator);

function renderHealth(health, label, problems) {
  setContent("health", label);
  document.getElementById("health").className = `badge ${health}`;
  document.title = `${label} · Fenwick node`;
  setContent("problems", problems.map((problem) =>
    createHtml("li", { class: problem.health }, createHtml("strong", {}, problem.summary), createHtml("span", {}, problem.advice))));
}

function renderHeader({ status }) {
  setContent("position", createId(status.position));
  setContent("state", `${status.state}, ${status.voting ? "voting" : "not voting"}`);
  renderHealth(status.health, { ok: "Healthy", warning: "Warning", critical: "Critical" }[status.health], status.problems);
}

function renderProgress({ status }) {
  const labels = { join: "Joining", return: "Returning", repair: "Repairing", leave: "Leaving", reclaim: "Reclaiming space" };
  setContent("progress", status.progress.flatMap(({ activity, done_bytes: done, total_bytes: total, bytes_per_second: rate, seconds_left }) => [
    createHtml("h2", {}, labels[activity]),
    createHtml("p", { class: "figure" }, `${formatBytes(done)} of ${formatBytes(total)}`),
    createHtml("div", { class: "bar", "aria-hidden": true }, createSegment("kept", done / total)),
    createHtml("p", {}, rate ? `${formatBytes(rate)}/s, ${formatSeconds(seconds_left)} left` : "Waiting"),
  ]));
}

// An isolated node cannot tell whether other members work.
const isIsolated = (status) => status.problems.some((problem) => problem.code === "isolated");

function renderCopies({ status }) {
  if (isIsolated(status)) {
    setContent("copy-bar");
    return setTable("copy-table", [], [["Not known while this node is cut off."]]);
  }
  const parts = status.live_copy_shares.map((share, count) => [count > 5 ? "ok" : count === 5 ? "warning" : "critical", count, share]).filter(([, , share]) => share > 0).reverse();
  setContent("copy-bar", parts.map(([className, , share]) => createSegment(className, share)));
  const rows = parts.map(([className, count, share]) => [createLegend(className, `${count} live ${count === 1 ? "copy" : "copies"}`), formatPercent(share)]);
  setTable("copy-table", [], rows.length ? rows : [["This node is in no close group."]]);
}

function renderDisk({ status }) {
  const parts = [
    ["kept", "Records in range", status.record_bytes - status.surplus_bytes - status.spare_bytes, formatCount(status.record_count - status.surplus_count - status.spare_count)],
    ...(status.spare_count ? [["ok", "Spare copies", status.spare_bytes, formatCount(status.spare_count)]] : []),
    ["surplus", "Surplus records", status.surplus_bytes, formatCount(status.surplus_count)],
    ["blocking", "Deleted, not yet freed", status.unreclaimed_bytes, ""],
    ["muted", "Index, logs and reserve", Math.max(0, status.used_bytes - status.record_bytes - status.unreclaimed_bytes), ""],
  ];
  setContent("disk-summary", `${formatBytes(status.used_bytes)} of ${formatBytes(status.capacity_bytes)} (${formatPercent(status.used_bytes / status.capacity_bytes)})`);
  setContent("disk-bar", parts.filter(([, , byteCount]) => byteCount > 0).map(([className, , byteCount]) => createSegment(className, byteCount / status.capacity_bytes)));
  setTable("disk-table", ["Use", "Size", "Records"], parts.map(([className, label, byteCount, count]) =>
    [createLegend(className, label), formatBytes(byteCount), count]));
}

function renderSurplus({ status, surplus_history: samples }) {
  const [left, right, top, bottom] = [64, 536, 10, 168];
  const [firstTime, lastTime] = [samples[0].unix_seconds, samples.at(-1).unix_seconds];
  const deletionCounts = samples.map((sample, index) => sample.pruned_count - samples[Math.max(0, index - 1)].pruned_count);
  const maxCount = Math.max(1, ...deletionCounts, ...samples.map((sample) => sample.surplus_count));
  const computePoint = (sample, count) => [
    left + ((right - left) * (sample.unix_seconds - firstTime)) / Math.max(1, lastTime - firstTime),
    bottom - ((bottom - top) * count) / maxCount,
  ];
  const points = samples.map((sample) => computePoint(sample, sample.surplus_count));
  const bars = samples.map((sample, index) => `M${computePoint(sample, deletionCounts[index])}V${bottom}`);
  const createLabel = (x, y, anchor, text) => createSvg("text", { x, y, "text-anchor": anchor, class: "muted" }, text);
  setContent("surplus-summary", `${formatCount(status.surplus_count)} records, ${formatBytes(status.surplus_bytes)}`);
  setContent("surplus-chart",
    createSvg("path", { class: "axis", d: `M${right} ${top}H${left}V${bottom}H${right}` }),
    createSvg("polygon", { class: "series", points: [[left, bottom], ...points, [points.at(-1)[0], bottom]].join(" ") }),
    createSvg("path", { class: "bars", d: bars.join("") }),
    createLabel(left - 6, top + 4, "end", formatCount(maxCount)), createLabel(left - 6, bottom + 4, "end", "0"),
    createLabel(left, bottom + 18, "start", formatTime(firstTime)), createLabel(right, bottom + 18, "end", formatTime(lastTime)));
}

const listBlockedCells = (status) => status.blocked_cells.filter((cell) => !cell.waiting);

// listPruningCauses returns each member that holds up cells once, and each other reason once. Those that block the most records come first.
function listPruningCauses(status) {
  const causes = new Map();
  for (const cell of status.blocked_cells) {
    for (const { position, reason } of cell.members?.length ? cell.members : [{ reason: cell.reason }]) {
      const cause = causes.get(position ?? reason) ?? { position, reasons: new Set(), cellCount: 0, recordCount: 0, isBlocking: false };
      cause.reasons.add(reason);
      cause.cellCount++;
      cause.recordCount += cell.record_count;
      cause.isBlocking ||= !cell.waiting;
      causes.set(position ?? reason, cause);
    }
  }
  return [...causes.values()].sort((first, second) => second.isBlocking - first.isBlocking || second.recordCount - first.recordCount);
}

function renderPruning({ status }) {
  let summary = "Nothing to prune: every stored record is in this node's range.";
  if (status.surplus_count && isIsolated(status)) summary = "Pruning waits until this node reaches the network again.";
  else if (listBlockedCells(status).length) summary = "Pruning is blocked by the causes below. Surplus is kept until 6 of its 7 holders prove possession.";
  else if (status.blocked_cells.length) summary = "Pruning waits for the holders below, as is normal after a change of members.";
  else if (status.surplus_count) summary = `${formatCount(status.surplus_count)} surplus records are queued for proofs. No attempt has failed.`;
  setContent("pruning-summary", summary);
  const causes = isIsolated(status) ? [] : listPruningCauses(status), omittedCount = causes.length - maxListedCauseCount;
  setContent("blocked-cells", causes.slice(0, maxListedCauseCount).map(({ position, reasons, cellCount, recordCount, isBlocking }) => createHtml("li", {},
    position ? [createId(position, isBlocking ? "blocking" : ""), " "] : [], [...reasons].join("; "),
    createHtml("div", { class: "muted" }, `${formatCount(recordCount)} records in ${formatCount(cellCount)} ${cellCount === 1 ? "range" : "ranges"}`),
  )), omittedCount > 0 ? createHtml("li", {}, `and ${formatCount(omittedCount)} more`) : []);
}

function renderRing({ status, ring_index: ringIndex, neighbors, blockers }) {
  const ringCount = BigInt(status.ring_positions.length);
  const ownRings = status.ring_positions.flatMap((position, index) => (position ? [index] : []));
  const selector = document.getElementById("ring-index");
  if (!selector.length) selector.append(...ownRings.map((index) => createHtml("option", {}, index)));
  const ringStart = (BigInt(ringIndex) * ringSize) / ringCount;
  const clampPoint = (point) => (point < 0n ? 0n : point > ringSize ? ringSize : point);
  const ownArcs = status.responsibility
    .map((range) => [parseHex(range.first), parseHex(range.last) + 1n].map((key) => clampPoint((key - ringStart) * ringCount)))
    .filter(([start, end]) => start < end);
  const getPoint = (member) => parseHex(member.ring_positions[ringIndex]);
  const origin = getPoint(status);
  const computeOffset = (point) => ((point - origin + ringSize + ringSize / 2n) % ringSize) - ringSize / 2n;
  // The node is at the top. In a large network the neighbours span a small arc, which is magnified to the whole circle.
  const maxTurn = Math.max(...neighbors.map((member) => Math.abs(divide(computeOffset(getPoint(member)), ringSize))));
  const zoom = maxTurn > 0 && maxTurn < 0.35 && status.active_member_count >= neighbors.length ? 0.44 / maxTurn : 1;
  const computeTurn = (point) => zoom * divide(computeOffset(point), ringSize);
  const computePoint = (turn, radius) => [radius * Math.sin(2 * Math.PI * turn), -radius * Math.cos(2 * Math.PI * turn)];
  const computeShare = (range) => divide(parseHex(range.last) - parseHex(range.first) + 1n, ringSize);
  const createArc = (className, startTurn, endTurn) => {
    const [start, end] = zoom > 1 ? [Math.max(startTurn, -0.47), Math.min(endTurn, 0.47)] : [startTurn, endTurn];
    const points = Array.from({ length: 129 }, (_, index) => computePoint(start + (Math.max(end - start, 0) * index) / 128, ringRadius));
    return createSvg("polyline", { class: className, points: points.join(" ") });
  };
  const blockingPositions = new Set(listBlockedCells(status).flatMap((cell) => cell.members ?? []).map((member) => member.position));
  const selectClass = ({ position, state }) => position === status.position ? "self" : isIsolated(status) ? "muted"
    : status.unreachable_neighbors.includes(position) ? "unreachable" : blockingPositions.has(position) ? "blocking" : state;

  const labelTurns = [0];
  const markers = neighbors.map((member) => {
    const [turn, isSelf] = [computeTurn(getPoint(member)), member.position === status.position];
    const [cx, cy] = computePoint(turn, ringRadius);
    const marker = createSvg("g", { class: selectClass(member) }, createSvg("circle", { class: "member", cx, cy, r: isSelf ? 8 : 5 }, createSvg("title", {}, member.position)));
    if (isSelf || labelTurns.every((other) => Math.abs(other - turn) > minLabelSpacing)) {
      const [x, y] = computePoint(turn, ringRadius + 28);
      marker.append(createSvg("text", { x: x * 1.15, y }, member.position.slice(0, 6)));
      labelTurns.push(turn);
    }
    return marker;
  });
  const share = status.responsibility.reduce((sum, range) => sum + computeShare(range), 0);
  setContent("ring", createArc("axis", -0.5, 0.5),
    ownArcs.map(([start, end]) => createArc("arc", computeTurn(start), computeTurn(start) + zoom * divide(end - start, ringSize))), markers,
    createSvg("text", { y: -18 }, `${formatPercent(share)} of all keys`),
    createSvg("text", { class: "muted" }, `${formatCount(status.active_member_count)} active members`),
    zoom > 1 ? createSvg("text", { class: "muted", y: 18 }, `magnified ${zoom.toLocaleString("en", { maximumSignificantDigits: 2 })}×`) : []);
  const formatKey = (point) => (ringStart + point / ringCount).toString(16).padStart(64, "0");
  setContent("range-summary", ringCount > 1n ? `This node is on ${ownRings.length} of ${ringCount} rings. ` : "",
    ownArcs.length ? "Range (shaded): " : "This node is in no close group on this ring.",
    ownArcs.flatMap(([start, end], index) => [index ? ", " : "", ...createRange({ first: formatKey(start), last: formatKey(end - 1n) })]));
  const describeState = (member) => [member.state, ...selectClass(member) === "muted" ? ["not known while this node is cut off"] : [
    member.position === status.position && "this node", status.unreachable_neighbors.includes(member.position) && "unreachable",
    blockingPositions.has(member.position) && "blocks pruning", blockers.includes(member) && "not shown on this ring",
  ]].filter(Boolean).join(", ");
  // The gateway gives addresses only to its operator.
  const members = isIsolated(status) ? neighbors : [...blockers, ...neighbors], hasAddresses = members.some((member) => member.addresses?.length);
  setTable("neighbor-table", ["Position", "State", ...hasAddresses ? ["Address"] : []], members.map((member) => [
    createId(member.position, selectClass(member)), describeState(member),
    ...hasAddresses ? [createHtml("code", { class: "muted" }, member.addresses?.[0] ?? "")] : [],
  ]));
}

function renderDeletions({ status, recent_batches: batches, prune_log_error }) {
  setContent("freed-summary", formatBytes(status.freed_bytes));
  setContent("deletion-summary", `${formatCount(status.pruned_count)} records pruned in all, each after 6 other nodes proved that they have it.`);
  if (!batches.length) return setTable("deletion-table", [], [[prune_log_error ?? "None."]]);
  setTable("deletion-table", ["Time", "Records", "Keys", "Provers"], batches.map((batch) => [
    new Date(batch.decided_at).toLocaleString() + (batch.confirmed ? "" : " (unconfirmed)"), formatCount(batch.deletion_count),
    createRange(batch.range), batch.provers.flatMap((prover) => [createId(prover), " "]),
  ]));
}

// lastStatus is that of the last reply. A node that has left exits, so its silence is no failure.
let lastStatus = {};

async function refresh() {
  try {
    const response = await fetch(`v1/dashboard?ring=${document.getElementById("ring-index").value}`, { signal: AbortSignal.timeout(requestTimeoutMs) });
    if (!response.ok) throw new Error(`HTTP ${response.status}`);
    const data = await response.json();
    for (const render of [renderHeader, renderProgress, renderCopies, renderDisk, renderSurplus, renderPruning, renderRing, renderDeletions]) render(data);
    document.querySelector("main").className = "";
    lastStatus = data.status;
  } catch (error) {
    const summary = `Cannot read the node's status (${error.message}). The figures below are out of date.`;
    if (lastStatus.state === "departed" && lastStatus.record_count <= lastStatus.damaged_count && lastStatus.health !== "critical") {
      renderHealth("ok", "Left", [{ health: "ok", summary: "This node has left the network and stopped.", advice: "To take part again, start it with --rejoin." }]);
    } else {
      renderHealth("critical", "Not responding", [{ health: "critical", summary, advice: "Check that the node is running." }]);
    }
    setContent("state");
    document.querySelector("main").className = "stale";
  }
  setTimeout(refresh, lastStatus.state === "leaving" ? leavingRefreshPeriodMs : refreshPeriodMs);
}

refresh();
