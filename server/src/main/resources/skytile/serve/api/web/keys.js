// A table may have thousands of links, so Tab takes only one row's, and the arrows change the row.

const linksOf = (element) => [...element.querySelectorAll("a[href]")];

/** The browser then moves on from the table's last link, or back from its first. */
function leaveAtEndOfRow(link, isBack) {
  const end = (element) => linksOf(element).at(isBack ? 0 : -1);
  if (link === end(link.closest("tr"))) {
    end(link.closest("tbody")).focus({ preventScroll: true });
  }
}

function changeRow(link, step) {
  const place = linksOf(link.closest("tr")).indexOf(link);
  const rows = [...link.closest("tbody").rows].filter((row) => row.querySelector("a[href]"));
  const next = rows[rows.indexOf(link.closest("tr")) + step];
  if (next) {
    linksOf(next)[place]?.focus();
  }
}

export function moveInTable(event) {
  const { target, key } = event;
  if (!target.matches("tbody a[href]") || event.altKey || event.ctrlKey || event.metaKey) {
    return;
  }
  if (key === "Tab") {
    leaveAtEndOfRow(target, event.shiftKey);
  } else if (key === "ArrowDown" || key === "ArrowUp") {
    event.preventDefault();
    changeRow(target, key === "ArrowDown" ? 1 : -1);
  }
}
