// The tab's title: any warning first, so that a narrow tab shows it, and then the view's heading.

let warning = "";

export function showTabTitle() {
  const heading = document.querySelector("main:not([hidden]) h1")?.firstChild?.textContent.trim();
  document.title = [warning, heading, "skytile"].filter(Boolean).join(" · ");
}

export function warnInTabTitle(text) {
  warning = text && `⚠ ${text}`;
  showTabTitle();
}
