// What the parts of the console share.

export const NO_ANSWER = "No answer from the process that serves this page. If it has stopped, run `hence console` again.";

/** @param {string} selector */
export const $ = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
/** @param {number} number */
export const whole = (number) => Math.round(number).toLocaleString("en");
/** @param {number} seconds */
export const millis = (seconds) => `${(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
/** @type {(count: number, noun: string) => string} */
export const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(tag: string, properties: object, ...children: (Node | string)[]) => HTMLElement} */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** @type {(command: string, body?: object) => Promise<unknown>} */
export async function ask(command, body) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("key")}` };
  const response = await fetch(`api/${command}`, { method: "POST", headers, body: JSON.stringify(body) }).catch(() => {
    throw new Error(NO_ANSWER);
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}
