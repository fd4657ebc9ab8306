import { byId, fillTable, html, number, showMessage } from "./dom.js";

const KINDS = { healthy: "good", degraded: "fair", unavailable: "bad" };

function roleOf(node, status) {
  if (node.id === status.leader) {
    return "leader";
  }
  return node.voter ? "voter" : "member";
}

function verdict(status) {
  if (status.error) {
    return ["no majority", "bad"];
  }
  if (status.tiles.unavailable > 0) {
    return ["tiles unavailable", "bad"];
  }
  const whole = status.tiles.degraded === 0 && status.nodes.every((node) => node.reachable);
  return whole ? ["healthy", "good"] : ["degraded", "fair"];
}

export function showVerdict(text, kind, problem) {
  byId("health").textContent = text;
  byId("health").className = `pill ${kind}`;
  showMessage(byId("problem"), problem ?? "");
}

export function showHealth(status) {
  showVerdict(...verdict(status), status.error);
  const columns = {
    Node: (node) => `${node.id}`,
    Address: (node) => node.address,
    Role: (node) => roleOf(node, status),
    Shards: (node) => number(node.shards),
    State: (node) => html("span", { class: node.reachable ? "good" : "bad" }, node.reachable ? "reachable" : "away"),
  };
  fillTable(byId("nodes"), columns, status.nodes);
  const { shards, healthy } = status.tiles;
  byId("tiles-note").textContent = `${healthy} of ${shards.length} shards have all their replicas`;
  byId("shards").replaceChildren(
    ...shards.map((shard) =>
      html("span", {
        class: KINDS[shard.state],
        title: `Shard ${shard.id} is ${shard.state}: on nodes ${shard.replicas.join(", ")}, of which ${shard.reachable} reachable`,
      }),
    ),
  );
}
