// Reads the chosen file twice, and requires equal bytes. Unlike Chromium, Firefox reports no error for a file that has changed since it
// was chosen: a slice has the new bytes, up to the old size. A deposit would then be truncated, or mix two versions.

import { checkForSecrets, maxSecretBytes } from "./deposit-secrets.js";
import { chunkBytes } from "./deposit-tree.js";

const windowBytes = 16 * chunkBytes;

// throwUnreadable also replaces the error of a stream, which in Chromium is a "network error".
function throwUnreadable() { throw new DOMException("the file has changed since it was chosen, or cannot be read", "NotReadableError"); }

// computeChecksum detects accidental changes of bytes, which is aligned to 4 bytes. A site without HTTPS has no crypto.subtle.
function computeChecksum(bytes) {
  const words = new Int32Array(bytes.buffer, bytes.byteOffset, bytes.length >> 2);
  let checksum = bytes.length;
  for (const values of [words, Int32Array.from(bytes.subarray(words.byteLength))]) {
    for (let index = 0; index < values.length; index++) {
      checksum = Math.imul(checksum ^ values[index], 0x9e3779b1);
      checksum ^= checksum >>> 15;
    }
  }
  return checksum;
}

// scanFile returns the checksum of each chunk of file. Unless allowsSecrets is set, it throws a SecretError if file has a secret.
// It reads a stream, because that has the file's actual length.
export async function scanFile(file, signal, reportProgress, allowsSecrets) {
  // A window follows the last maxSecretBytes of the previous one.
  const reader = file.stream().getReader(), buffer = new Uint8Array(maxSecretBytes + windowBytes), checksums = [];
  let unread = new Uint8Array(), isAtEnd = false;
  try {
    for (let offset = 0; !isAtEnd; offset += windowBytes) {
      signal.throwIfAborted();
      reportProgress(offset, file.size);
      let end = maxSecretBytes;
      while (end < buffer.length && !isAtEnd) {
        const part = unread.subarray(0, buffer.length - end);
        buffer.set(part, end);
        end += part.length;
        unread = unread.subarray(part.length);
        if (unread.length === 0) ({ value: unread, done: isAtEnd } = await reader.read().catch(throwUnreadable));
      }
      const readBytes = offset + end - maxSecretBytes;
      if (readBytes > file.size || isAtEnd && readBytes < file.size) throwUnreadable();
      if (!allowsSecrets) checkForSecrets(file, buffer.subarray(offset === 0 ? maxSecretBytes : 0, end));
      for (let start = maxSecretBytes; start < end || checksums.length === 0; start += chunkBytes) {
        checksums.push(computeChecksum(buffer.subarray(start, Math.min(start + chunkBytes, end))));
      }
      buffer.copyWithin(0, windowBytes);
    }
  } finally {
    reader.cancel().catch(() => {}); // The read has thrown that error.
  }
  return checksums;
}

// readChunk returns the chunk of file at index, if that still matches checksums, the result of scanFile.
export async function readChunk(file, checksums, index) {
  const content = await file.slice(index * chunkBytes, (index + 1) * chunkBytes).arrayBuffer();
  if (computeChecksum(new Uint8Array(content)) !== checksums[index]) throwUnreadable();
  return content;
}
