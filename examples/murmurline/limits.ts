// What one user may put in front of others. Without these, two long replies would make a thread too large to answer
// with, and followers with long names would make a post too large to deliver.

import { AppError } from "hence";

/** A thread's 51 posts must fit in a result of 4 MiB. */
const MOST_TEXT_BYTES = 64 << 10;
/** The names of 10,000 subscribers must fit in a request's writes, of 8 MiB. */
const MOST_NAME_BYTES = 256;

const bytesOf = (text: string) => encodeURIComponent(text).replace(/%../g, "%").length;

export function checkText(text: string) {
  if (typeof text !== "string") throw new TypeError("text must be a string");
  // No character takes over six bytes of JSON, so few texts need measuring.
  if (6 * text.length + 2 <= MOST_TEXT_BYTES) return;
  if (text.length > MOST_TEXT_BYTES || bytesOf(JSON.stringify(text)) > MOST_TEXT_BYTES) {
    throw new AppError({ message: `A text must be at most ${MOST_TEXT_BYTES} bytes of JSON` });
  }
}

/** For users, handles and the ids of archived posts. */
export function checkNames(...names: string[]) {
  for (const name of names) {
    if (typeof name !== "string") throw new TypeError("a name must be a string");
    if (3 * name.length <= MOST_NAME_BYTES) continue;
    if (name.length > MOST_NAME_BYTES || bytesOf(name) > MOST_NAME_BYTES) {
      throw new RangeError(`a name must be at most ${MOST_NAME_BYTES} bytes long`);
    }
  }
}
