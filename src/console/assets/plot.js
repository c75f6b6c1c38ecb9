import { createElement, createSvgElement } from "./elements.js";

const WIDTH = 400;
const HEIGHT = 170;
const AREA = { left: 62, right: WIDTH - 14, top: 16, bottom: HEIGHT - 20 };
// A longer interval between samples is drawn as a gap.
const MAX_SAMPLE_INTERVAL_MS = 3000;

function roundUpLimit(value, base) {
  const unit = base ** Math.floor(Math.log(value) / Math.log(base));
  const magnitude = unit * 10 ** Math.floor(Math.log10(value / unit));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

// Returns runs of consecutive samples. A latency of 0 means that nothing was observed.
function splitIntoRuns(sampleSeries, key, isLatency) {
  return sampleSeries.flatMap((samples) => {
    const runs = [];
    for (const sample of samples.filter((candidate) => !isLatency || candidate[key] > 0)) {
      if (!runs.length || sample.time_ms - runs.at(-1).at(-1).time_ms > MAX_SAMPLE_INTERVAL_MS) runs.push([]);
      runs.at(-1).push(sample);
    }
    return runs;
  });
}

// plot.lines maps a sample's key to its label. range has startMs, endMs and the swaps and outages to mark.
export function createPlot(plot, sampleSeries, range) {
  const keys = Object.keys(plot.lines);
  const samples = sampleSeries.flat();
  const limit = roundUpLimit(
    Math.max(plot.minimumLimit, ...samples.flatMap((sample) => keys.map((key) => sample[key]))), plot.base ?? 10);
  const getX = (timeMs) =>
    AREA.left + ((AREA.right - AREA.left) * (timeMs - range.startMs)) / (range.endMs - range.startMs);
  const getY = (value) => AREA.bottom - ((AREA.bottom - AREA.top) * value) / limit;

  const axes = [0, 0.5, 1].flatMap((fraction) => {
    const y = getY(limit * fraction);
    const ageMs = (range.endMs - range.startMs) * fraction;
    return [
      createSvgElement("path", { class: "grid", d: `M${AREA.left} ${y}H${AREA.right}` }),
      createSvgElement("text", { x: AREA.left - 6, y: y + 4, "text-anchor": "end" }, plot.format(limit * fraction)),
      createSvgElement("text", { x: getX(range.endMs - ageMs), y: HEIGHT - 4, "text-anchor": "middle" },
        ageMs === 0 ? "now" : `−${ageMs / 1000} s`),
    ];
  });
  const markers = range.swaps.flatMap((swap) => {
    const x = getX(Date.parse(swap.time));
    return [
      createSvgElement("path", { class: "marker", d: `M${x} ${AREA.top - 2}V${AREA.bottom}` }),
      createSvgElement("text", { x, y: AREA.top - 6, "text-anchor": "middle" }, swap.term),
    ];
  });
  const outages = range.outages.map((outage) => {
    const x = Math.max(getX(outage.endMs - outage.seconds * 1000), AREA.left);
    return createSvgElement("rect",
      { class: "outage", x, y: AREA.top, width: getX(outage.endMs) - x, height: AREA.bottom - AREA.top });
  });
  const lines = keys.flatMap((key, index) =>
    splitIntoRuns(sampleSeries, key, plot.isLatency).map((run) => {
      const points = run.map((sample) => `${getX(sample.time_ms).toFixed(1)} ${getY(sample[key]).toFixed(1)}`);
      return createSvgElement("path", { class: `line series-${index}`, "data-key": key, d: `M${points.join("L")}h0` });
    }));
  const legend = keys.map((key, index) =>
    createElement("span", { class: `legend series-${index}` }, plot.lines[key]));
  return createElement("section", {}, createElement("h2", {}, plot.title, legend),
    createSvgElement("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": plot.title },
      outages, axes, markers, lines));
}
