// Views are drawn after the browser has moved in its history, so it cannot restore the scroll
// position and the focus itself.

const places = new Map();
let entry = null;

history.scrollRestoration = "manual";

/** Notes the reader's place in the entry that was left, and gives that in the new one, if any. */
export function changeEntry() {
  const link = document.activeElement.closest("main a")?.getAttribute("href");
  places.set(entry, { top: scrollY, link });
  if (history.state === null) {
    history.replaceState(performance.timeOrigin + performance.now(), "");
  }
  const place = history.state === entry ? undefined : places.get(history.state);
  entry = history.state;
  return place;
}

export function returnTo({ top, link }, view) {
  view.querySelector(`a[href="${CSS.escape(link)}"]`)?.focus();
  scrollTo(0, top);
}
