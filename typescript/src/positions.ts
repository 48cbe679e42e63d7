import { createHash } from "node:crypto";
import type { Data } from "./requests.js";
import type { Positions } from "./results.js";

/** Whether a reset or an expiry is about `group`. */
export function covers({ positions }: { positions: Positions }, group: Data): boolean {
  const position = createHash("sha256").update(group).digest().readUIntBE(0, 6);
  return positions.some(([first, last]) => first <= position && position <= last);
}
