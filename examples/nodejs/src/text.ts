// Conversions between strings and UTF-8 that throw where Buffer would substitute U+FFFD.
import { isUtf8 } from "node:buffer";

/** Returns text as UTF-8. The error names it by description. */
export function encodeText(text: string, description: string): Buffer {
  if (!text.isWellFormed()) {
    throw new TypeError(`${description} has a lone surrogate, which UTF-8 cannot encode`);
  }
  return Buffer.from(text);
}

/** Returns the string that bytes encode. The error names them by description. */
export function decodeText(bytes: Uint8Array, description: string): string {
  if (!isUtf8(bytes)) {
    throw new TypeError(`${description} is not UTF-8`);
  }
  return Buffer.from(bytes).toString();
}
