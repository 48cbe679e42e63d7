/** Makes the entries of pages, which the Rust client gives in one piece. */

import type { Entry, Page } from "./results.js";

interface Packed {
  packed: Buffer;
  cursor?: Buffer;
}

/** An entry's version and its two lengths. */
const HEADER = 16;

function unpack({ packed, ...rest }: Packed): Page {
  const view = new DataView(packed.buffer, packed.byteOffset, packed.length);
  const entries: Entry[] = [];
  for (let at = 0; at < packed.length;) {
    const valueAt = at + HEADER + view.getUint32(at + 8, true);
    const end = valueAt + view.getUint32(at + 12, true);
    const key = packed.subarray(at + HEADER, valueAt);
    entries.push({
      key,
      value: packed.subarray(valueAt, end),
      version: view.getBigUint64(at, true),
    });
    at = end;
  }
  return { entries, ...rest };
}

/** Any answer, with its pages as callers get them. */
export function withEntries(answer: unknown): unknown {
  if (typeof answer !== "object" || answer === null) return answer;
  if ("packed" in answer) return unpack(answer as Packed);
  if (!("results" in answer)) return answer;
  return { ...answer, results: (answer.results as unknown[]).map(withEntries) };
}
