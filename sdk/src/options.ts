/** Throws for an option that is not `known`. To ignore a misspelt key or session would drop a guarantee in silence. */
export function refuseUnknown<T extends object>(options: T, known: Record<keyof T, true>): void {
  const unknown = Object.keys(options).find((name) => !Object.hasOwn(known, name));
  if (unknown !== undefined) {
    throw new TypeError(`there is no option ${JSON.stringify(unknown)}: the options are ${Object.keys(known).join(", ")}`);
  }
}
