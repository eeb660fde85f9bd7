// The run as a whole.

const failures = report.incidents.filter((incident) => incident.faults.length > 0);
const ranFor = report.duration - sum(report.gaps, (gap) => gap.ended - gap.began);

function verdict() {
  const survived = counted(failures.length, "failure");
  const { end } = report;
  const othersWentOn = end?.own && report.nodes.some((node) => !node?.ended && node?.evicted === undefined);
  if (!end || othersWentOn) return ["unknown", `The logs end before the job does, after ${survived}`];
  const how = end.cause.includes("stopped by SIG") ? "was stopped" : "failed";
  if (end.status !== 0) return ["bad", `The job ${how} after ${span(ranFor)}, with status ${end.status}`];
  if (failures.length) return ["good", `The job finished, and survived ${survived}`];
  if (report.gaps.length) return ["good", `The run finished, in ${counted(report.gaps.length + 1, "job")}`];
  return ["good", report.waits.groups.length ? "The job finished, after a long wait" : "The job finished, and nothing failed"];
}

function drawFigures() {
  const lost = sum(report.incidents, timeLost) + sum(report.gaps, (gap) => gap.redone);
  const share = (100 * lost) / (ranFor || 1);
  const faults = failures.flatMap((incident) => incident.faults);
  const evicted = faults.filter((fault) => fault.wholeNode).length;
  const { checkpoints, accounts } = report;
  const figures = [
    ["Ran for", span(ranFor), `${report.ranks ? counted(report.ranks, "rank") + " on " : ""}${counted(report.nodes.length, "node")}`],
    ["Time lost", lost ? span(lost) : "none", lost ? `${share < 0.01 ? "under 0.01" : share.toPrecision(2)}% of the run` : "in recoveries"],
    ["Nodes lost", String(evicted), `${counted(sum(faults, (fault) => fault.ranks.length), "rank")} lost in all`],
    ["Last checkpoint", String(checkpoints.in_memory ?? "none"), checkpoints.on_disk === undefined ? "none on disk" : `${checkpoints.on_disk} on disk`],
  ];
  if (checkpoints.cost) {
    const saving = (100 * checkpoints.cost) / ranFor;
    const goodput = accounts ? 100 * accounts.goodput : Math.max(100 - share - saving, 0);
    figures.splice(1, 0, ["Goodput", `${goodput.toFixed(1)}%`, `checkpoints took ${saving.toFixed(1)}%`]);
  }
  return html("div", { class: "figures" }, figures.map(([label, value, note]) =>
    html("div", {}, html("div", { class: "label" }, label), html("b", {}, value), html("span", { class: "faint" }, note))));
}

function drawAxis(x) {
  const steps = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1e3, 2e3, 5e3, 1e4, 3e4, 6e4, 12e4, 3e5, 6e5, 18e5, 36e5, 72e5, 144e5, 432e5];
  const step = steps.find((each) => report.duration / each <= 9) ?? 864e5 * Math.ceil(report.duration / 864e5 / 9);
  const [unit, name] = step >= 36e5 ? [36e5, "h"] : step >= 6e4 ? [6e4, "min"] : step >= 1e3 ? [1e3, "s"] : [1, "ms"];
  return Array.from({ length: Math.floor(report.duration / step) + 1 }, (_, index) =>
    svg("text", { x: x(index * step), y: 82, "text-anchor": index ? "middle" : "start" }, `${(index * step) / unit} ${name}`));
}

function drawRun() {
  const width = 1000;
  const x = (ms) => (width * Math.max(ms, 0)) / (report.duration || 1);
  const band = (from, to, color, y, height, title) => svg("rect",
    { x: x(from), y, height, width: Math.max(x(to) - x(from), 1.5), fill: `var(--${color})` }, svg("title", {}, title));

  let lastBadge = -Infinity;
  const marks = report.incidents.map((incident, index) => {
    const color = incident.faults.length ? "bad" : "news";
    const at = x(incident.began);
    const hasRoom = at - lastBadge > 22;
    if (hasRoom) lastBadge = at;
    const mark = svg("a", { href: `#incident-${index + 1}` },
      incident.redone > 0 && band(incident.began - incident.redone, incident.began, "redo", 30, 24, "work done again"),
      band(incident.began, incident.running ?? incident.began, color, 30, 24, headline(incident)),
      hasRoom && svg("circle", { cx: at, cy: 14, r: 11, fill: `var(--${color})` }),
      hasRoom && svg("text", { class: "number", x: at, y: 18, "text-anchor": "middle" }, String(index + 1)));
    mark.onclick = () => { document.getElementById(`incident-${index + 1}`).open = true; };
    return mark;
  });

  return [
    svg("svg", { viewBox: `0 0 ${width} 86`, role: "img", "aria-label": "The whole run" },
      band(0, report.duration, "run", 30, 24, "running"),
      report.gaps.flatMap(({ began, ended, redone }) =>
        [band(began - redone, began, "redo", 30, 24, "work done again"), band(began, ended, "idle", 30, 24, "between jobs")]),
      report.pauses.slice(0, 2000).map((pause) => band(pause.began, pause.ended, "pause", 30, 24, `${nodeName(pause.node)} paused`)),
      report.checkpoints.marks.map((at) => band(at, at, "good", 57, 7, `checkpoint at ${clock(at)}`)),
      marks, drawAxis(x)),
    legend([
      [painted("run"), "running"],
      failures.length && [painted("bad"), "stopped by a failure"],
      [...report.incidents, ...report.gaps].some(({ redone }) => redone > 0) && [painted("redo"), "work done again"],
      report.gaps.length && [painted("idle"), "between jobs"],
      report.pauses.length && [painted("pause"), "a node paused"],
      report.checkpoints.count && [`${painted("good")}; width: 2px`, "checkpoint"],
    ]),
  ];
}

function pauseNotes() {
  const byNode = new Map();
  for (const { node, began, ended } of report.pauses) {
    const [count, longest] = byNode.get(node) ?? [0, 0];
    byNode.set(node, [count + 1, Math.max(longest, ended - began)]);
  }
  const worst = [...byNode].sort((a, b) => b[1][0] - a[1][0] || b[1][1] - a[1][1]);
  return [
    ...worst.slice(0, 5).map(([node, [count, longest]]) =>
      `${nodeName(node)} went quiet ${count === 1 ? "once, for" : `${count} times, for up to`} ${span(longest)}, and came back.`),
    worst.length > 5 && `So did ${counted(worst.length - 5, "other node")}.`,
  ];
}

function checkpointNotes() {
  const { troubles } = report.checkpoints;
  return [
    ...troubles.slice(0, 5).map(({ at, version, cause }) => `Checkpoint ${version}, at ${clock(at)}: ${cause}`),
    troubles.length > 5 && `And ${troubles.length - 5} more like those.`,
  ];
}

function exclusionNotes() {
  return report.nodes.map((node, index) =>
    node?.excluded && `${nodeName(index)}, from ${clock(node.excluded.at)}: ${node.excluded.cause}.`);
}

function slowNotes() {
  const worst = [...report.slow].sort((a, b) => b.length - a.length);
  return [
    ...worst.slice(0, 5).map(({ node, length }) => `${nodeName(node)}, for ${span(length)}. It is slow, or its ranks have more work.`),
    worst.length > 5 && `And ${counted(worst.length - 5, "other node")}.`,
  ];
}

function waitNotes() {
  const { groups, leftOut } = report.waits;
  return [
    ...groups.map(({ at, what, nodes }) => `${nodeList(nodes)} waited for ${what}, first reported at ${clock(at)}.`),
    leftOut && `And ${counted(leftOut, "more wait")}.`,
  ];
}

function logNotes() {
  const nodesThat = (test) => report.nodes.flatMap((node, index) => (test(node) ? [index] : []));
  const missing = nodesThat((node) => !node?.logged);
  const short = nodesThat((node) => node?.logged && !node.ended && node.evicted === undefined);
  return [
    missing.length && `There is no log from ${nodeList(missing)}.`,
    short.length && `The log stops early for ${nodeList(short)}.`,
    report.unreadable && `${counted(report.unreadable, "line")} could not be read.`,
    report.dropped && `${counted(report.dropped, "event")} went unrecorded, because a disk fell behind.`,
    report.earlierRuns && "The files hold earlier runs too. This is the last.",
    report.revokesLeftOut && `Left out: ${counted(report.revokesLeftOut, "more revoke")} by the program, when nothing had failed.`,
    {
      trusted: "Each time is by its own node’s clock, and the maps are only as exact as those clocks agree.",
      disagree: "The nodes’ clocks disagree: some notices seem to arrive before they were sent. Do not trust the short times.",
      aligned: "The nodes’ clocks disagreed, and have been set by the moments when the survivors agreed. The shortest times, and the maps, are rough.",
    }[report.clocks],
  ];
}

function drawNotes(title, notes) {
  const items = notes.filter(Boolean).map((note) => html("li", {}, note));
  return items.length ? [html("h2", {}, title), html("div", { class: "card" }, html("ul", { class: "notes" }, items))] : [];
}

function drawReport(main) {
  const [mood, title] = verdict();
  document.title = `Tocsin: ${title}`;
  fill(main, {}, [
    html("div", { class: "label" }, `Tocsin report · started ${clock(0, { dateStyle: "full", timeStyle: "long" })}`),
    html("h1", { class: mood }, title),
    mood === "bad" && html("p", { class: "verdict" }, report.end.cause),
    html("div", { class: "card" }, drawFigures(), drawRun()),
    drawNotes("The whole run", [
      report.accounts && `${capital(report.accounts.text)}.`,
      ...report.gaps.map(({ began, ended }) => `Resumed at ${clock(ended)}, after a gap of ${span(ended - began)}.`),
    ]),
    report.incidents.length && html("h2", {}, "What happened"),
    report.incidents.map(drawIncident),
    drawNotes("Nodes that were given no more ranks", exclusionNotes()),
    drawNotes("Nodes that the others waited for", slowNotes()),
    drawNotes("Long waits", waitNotes()),
    drawNotes("Trouble with checkpoints", checkpointNotes()),
    drawNotes("Pauses that did no harm", pauseNotes()),
    drawNotes("About the logs", logNotes()),
  ]);
}
