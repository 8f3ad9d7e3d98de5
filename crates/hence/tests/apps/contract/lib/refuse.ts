type Reason = string;

export function refuse(reason: Reason): never {
  throw new Error(reason);
}
