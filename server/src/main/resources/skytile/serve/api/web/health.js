// Watches the node that served the page, whichever view is open.

import { getJson, inWords } from "./api.js";
import { byId, fillTable, html, patch } from "./dom.js";
import { number } from "./format.js";
import { warnInTabTitle } from "./title.js";

const SILENT_MS = 5000;
const KINDS = { healthy: "good", degraded: "fair", unavailable: "bad" };

let lastHeard = null;

/** The addresses of the nodes that were not reachable when this one last had a majority. */
let away = [];

/** A mirror describes itself as a cluster of one node, which does not vote. */
export const isMirror = ({ nodes }) => nodes.length === 1 && !nodes[0].voter;

/** Such a mirror lists only what it has, though the cluster has saved more. */
const isBehind = (status) => isMirror(status) && !status.nodes[0].reachable;

/** Whether every exposure that is waiting can be seen from here. */
export const seesAll = (status) => Boolean(status) && !status.error && !isBehind(status);

/** A mirror that is out of touch still answers from what it holds. */
export const servesReads = (status) =>
  !status.error || (isMirror(status) && status.lastPublished > 0);

function roleOf(node, status) {
  if (isMirror(status)) {
    return "mirror";
  }
  if (node.id === status.leader) {
    return "leader";
  }
  return node.voter ? "voter" : "member";
}

function stateOf(node) {
  if (node.reachable) {
    const late = Math.round(node.lateSeconds ?? 0);
    return [
      html("span", { class: "good" }, "reachable"),
      ...(late > 1 ? [html("small", {}, `hands alerts over ${late} s late`)] : []),
    ];
  }
  return [
    html("span", { class: "bad" }, node.connected ? "not ready" : "away"),
    html("small", {}, inWords(node.waitingFor ?? "")),
  ];
}

function verdict(status) {
  if (status.error) {
    return [isMirror(status) ? "out of touch" : "no majority", "bad"];
  }
  if (status.tiles.unavailable > 0) {
    return ["tiles unavailable", "bad"];
  }
  if (status.problems?.length > 0) {
    return ["in trouble", "bad"];
  }
  if (isBehind(status)) {
    return ["behind", "bad"];
  }
  const whole = status.tiles.degraded === 0 && status.nodes.every((node) => node.reachable);
  return whole ? ["healthy", "good"] : ["degraded", "fair"];
}

/** Links to the same view on the other nodes. One without a majority may be the one that is cut off. */
function otherNodes() {
  const others = (lastHeard?.nodes.length > 1 ? lastHeard.nodes : [])
    .filter(({ address }) => address !== location.host && !away.includes(address))
    .slice(0, 4)
    .map(({ address }) => html("a", { href: `//${address}/${location.hash}` }, address));
  const advice = lastHeard?.error
    ? " These may be down too, or only cut off from this node:"
    : " Try ";
  return others.length > 0 ? [advice, ...others] : [];
}

function troubleOf(status) {
  if (status.error) {
    return `What you see may be out of date: ${status.error}.`;
  }
  const behind = isBehind(status)
    ? [`What you see is not all: ${status.nodes[0].waitingFor}.`]
    : [];
  return [...behind, ...(status.problems ?? [])].join(" ");
}

/** What the page shows is stale unless the node can speak for the cluster. */
function showVerdict(text, kind, trouble, isStale) {
  patch(byId("health"), text);
  byId("health").className = `pill ${kind}`;
  warnInTabTitle(trouble ? text : "");
  document.body.classList.toggle("stale", isStale);
  byId("trouble").hidden = !trouble;
  patch(byId("trouble"), trouble, isStale ? otherNodes() : []);
}

/** Only the node could tell how the others are, so without its answer no state is claimed. */
function showCluster(status, isKnown) {
  const columns = {
    Node: (node) => `${node.id}`,
    Address: (node) => node.address,
    Role: (node) => (isKnown ? roleOf(node, status) : "–"),
    Shards: (node) => number(node.shards),
    State: (node) => (isKnown ? stateOf(node) : "not known"),
  };
  fillTable(byId("nodes"), columns, status.nodes, (node) => ({ "data-key": node.id }));
  const squares = Object.entries(KINDS).flatMap(([title, kind]) =>
    d3
      .range(status.tiles[title])
      .map(() => html("span", isKnown ? { class: kind, title } : { class: "quiet" })),
  );
  const note = `${status.tiles.healthy} of ${squares.length} shards have all their replicas`;
  patch(byId("tiles-note"), isKnown ? note : "not known");
  patch(byId("shards"), squares);
}

function showSilence() {
  const since = lastHeard ? ` since ${lastHeard.time.toLocaleTimeString()}` : "";
  showVerdict(
    "no answer from this node",
    "bad",
    `No answer from this node${since}. What you see is out of date.`,
    true,
  );
  if (lastHeard) {
    showCluster(lastHeard, false);
  }
}

/**
 * Asks for the status once, and passes it on: with an error if the node has no majority, and as null
 * if the node is dead, or has been silent for a few seconds as a frozen one is.
 */
export async function checkHealth(pass) {
  const silent = () => {
    showSilence();
    pass(null);
  };
  const timer = setTimeout(silent, SILENT_MS);
  const status = await getJson("v1/status").catch((error) => error.body);
  clearTimeout(timer);
  if (!status?.nodes) {
    silent();
    return;
  }
  lastHeard = { ...status, time: new Date() };
  if (!status.error) {
    away = status.nodes.filter((node) => !node.reachable).map((node) => node.address);
  }
  showVerdict(...verdict(status), inWords(troubleOf(status)), Boolean(status.error));
  showCluster(status, true);
  pass(status);
}
