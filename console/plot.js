const KEPT = 120;

/** One reading, drawn from zero up, over its last KEPT samples. */
export class Plot {
  #samples = [];

  constructor(parent, title, format) {
    this.format = format;
    this.card = parent.appendChild(document.createElement("div"));
    this.card.className = "card";
    this.card.innerHTML = `<h3></h3><strong></strong><small></small>
      <svg viewBox="0 0 ${KEPT - 1} 1" preserveAspectRatio="none" aria-hidden="true"><path/></svg>`;
    this.card.querySelector("h3").textContent = title;
  }

  /** A value that is not a number leaves a gap. */
  add(value, note) {
    const samples = (this.#samples = [...this.#samples, value].slice(-KEPT));
    const top = Math.max(0, ...samples.filter(Number.isFinite));
    // Until it is full, what there is takes up the whole width.
    const stride = (KEPT - 1) / Math.max(samples.length - 1, 10);
    const step = (sample, index) => {
      if (!Number.isFinite(sample)) return "";
      const pen = Number.isFinite(samples[index - 1]) ? "L" : "M";
      return `${pen}${KEPT - 1 - (samples.length - 1 - index) * stride} ${1 - sample / (top || 1)}`;
    };
    this.card.querySelector("path").setAttribute("d", samples.map(step).join(""));
    this.card.querySelector("strong").textContent = Number.isFinite(value) ? this.format(value) : "–";
    this.card.querySelector("small").textContent = note || `highest: ${this.format(top)}`;
  }
}
