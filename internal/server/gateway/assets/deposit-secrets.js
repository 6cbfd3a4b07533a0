// Finds private keys and Fenwick's credentials in a file, by the rules of package secrets. A test compares the two.

export const maxSecretBytes = 8 << 10;
const maxKeyFileBytes = 64 << 10;
const privateKey = "a private key", token = "an access code", invitation = "an invitation code";
const credentialNames = new Map([["node.key", privateKey], ["authority.key", privateKey], ["admin.token", token]]);

// SecretError refuses a file before any of it is sent.
export class SecretError extends Error {
  constructor(kind) {
    super(`the file has ${kind}`);
    this.kind = kind;
  }
}

// getMinKeyBytes returns the size from which a key that begins with the bytes start is not an abbreviation, or Infinity if it is no key.
function getMinKeyBytes(start) {
  const [tag, length, high, low] = Array.from(start, character => character.charCodeAt(0)), sequenceTag = 0x30, lastLineBytes = 30;
  if (tag === sequenceTag && length < 0x80) return Math.max(length - lastLineBytes, 48);
  if (tag === sequenceTag && length === 0x81) return high - lastLineBytes;
  if (tag === sequenceTag && length === 0x82) return Math.min(256 * high + low - lastLineBytes, 384);
  return start.startsWith("openssh-key-v1\0") || [0x94, 0x95, 0xc5].includes(tag) ? 192 : Infinity; // The tags are OpenPGP's.
}

// isArmoredKey reports whether text, which follows a header, is a whole key. It may be indented, quoted or escaped.
function isArmoredKey(text) {
  const [body] = text.split("-----", 1), lines = body.replace(/\\[nr]/g, "\n").replaceAll("\\/", "/").replace(/\\u002b/gi, "+").match(/[A-Za-z0-9+/]{40,}/g) ?? [];
  let remainingBytes = lines.join("").length * 3 / 4;
  if (body.includes("Proc-Type: 4,ENCRYPTED")) return remainingBytes >= 96;
  return lines.some(line => {
    const isKey = remainingBytes >= getMinKeyBytes(atob((line.replace(/^[+/]+/, "") + line).slice(0, 40))); // A line of a patch or a comment may start with "+" or "/".
    remainingBytes -= line.length * 3 / 4;
    return isKey;
  });
}

function findEmbedded(text) {
  for (const match of text.matchAll(/-----BEGIN [A-Z0-9 ]{0,32}PRIVATE KEY(?: BLOCK)?-----/g)) {
    if (isArmoredKey(text.slice(match.index + match[0].length, match.index + maxSecretBytes))) return privateKey;
  }
  if (/AGE-SECRET-KEY-1[02-9AC-HJ-NP-Z]{58}\b/.test(text)) return privateKey;
  return /(fenwick_|FENWICK_TOKEN["' ]*[=:]?["' ]*(?=[A-Z]{0,25}[2-7])(?=[A-F2-7]{0,25}[G-Z]))[A-Z2-7]{26}\b/.test(text) ? token : undefined;
}

// isOpenPGPKey recognizes a packet with a secret key, and then one with a user ID or a signature.
function isOpenPGPKey(text) {
  const [tag, first, second] = [0, 1, 2].map(index => text.charCodeAt(index));
  const [offset, length] = tag === 0x94 || tag === 0xc5 && first < 192 ? [2, first] : [3, tag === 0x95 ? 256 * first + second : 256 * (first - 192) + second + 192];
  return text.length >= 64 && [0x94, 0x95, 0xc5].includes(tag) &&
    /^[\x04-\x06].{4}[\x01\x11\x13\x16\x1b\x1c]/s.test(text.slice(offset)) && /^[\xb4\xcd\xc2]/.test(text.slice(offset + length));
}

// hasEncodedKey recognizes the base64 of a key file.
function hasEncodedKey(text) {
  return (text.match(/LS0tLS1CRUdJTi[A-Za-z0-9+/\r\n]+/g) ?? []).map(encoded => encoded.replace(/\s/g, ""))
    .some(digits => findEmbedded(atob(digits.slice(0, digits.length & ~3))));
}

// fileFormats apply to a whole file below maxKeyFileBytes. Each pattern of a format must match.
const fileFormats = [
  [token, /^[A-Z2-7]{26}\s*$/, /[2-7]/, /[G-Z]/],
  [token, /^(\s|#.*\r?\n)*(\[|[\w.]+ *=)/, /^[ \t]*(\[gateway\][^\n]*\n([ \t]*([^[\s][^\n]*)?\r?\n)*?[ \t]*|gateway\.)token[ \t]*=[ \t]*["'][^"'\n]/m], // config.toml.
  [invitation, /fenwick1[a-z2-7]{100}/],
  [privateKey, /^\x30([^\x81\x82]|\x81.|\x82..)\x02\x01(\0\x30(.|\x82..)\x06|\x01\x30\x05\x06\x03\x2b\x65|\0\x02[\x41\x81\x82]|\x01\x04[\x1c-\x42])/s], // DER: PKCS #8, PKCS #1 and SEC 1.
  [privateKey, /^\x30([^\x81\x82]|\x81.|\x82..)\x30(.|\x81.)\x06[\x09\x0a]\x2a\x86\x48\x86\xf7\x0d\x01(\x05|\x0c\x01)/s], // Encrypted PKCS #8.
  [privateKey, { test: isOpenPGPKey }],
  [privateKey, { test: hasEncodedKey }],
  [privateKey, /^\x30/, /\x2a\x86\x48\x86\xf7\x0d\x01\x0c\x0a\x01[\x01\x02]/], // PKCS #12.
  [privateKey, /^\x08\x01\x12\x40.{64}$/s], // libp2p.
  [privateKey, /^PuTTY-User-Key-File-\d: /, /\nPrivate-Lines: \d+\s+[\w+/]{40}/],
  [privateKey, /^(Created: .*\n)?(Key: )?\((\d+:)?(protected-)?private-key ?\(/], // GnuPG.
  [privateKey, /"PrivKey": *"CA[\w+/]{80}/], // Kubo's configuration.
  [privateKey, /^\s*[[{]/, /"kty"/, /"d"\s*:\s*"[\w-]{43,}"/], // JSON Web Key.
];

function findInSmallFile(name, bytes) {
  let text = Array.from(bytes, value => String.fromCharCode(value)).join("");
  if (/^(\xff\xfe|\xfe\xff)/.test(text)) text = text.slice(2).replaceAll("\0", ""); // ASCII text in UTF-16.
  text = text.replace(/^\xef\xbb\xbf/, "");
  return text.trim() && credentialNames.get(name.toLowerCase()) ||
    fileFormats.find(([, ...patterns]) => patterns.every(pattern => pattern.test(text)))?.[0] || findEmbedded(text);
}

// checkForSecrets throws a SecretError if bytes, a part of file, has a secret. A file below maxKeyFileBytes must be one part.
export function checkForSecrets(file, bytes) {
  const kind = file.size < maxKeyFileBytes ? findInSmallFile(file.name, bytes) : findEmbedded(new TextDecoder("latin1").decode(bytes));
  if (kind) throw new SecretError(kind);
}
