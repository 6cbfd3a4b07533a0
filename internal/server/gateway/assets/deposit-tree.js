// Encodes and decodes the UnixFS blocks of the deposit page. The parameters are those of package tree, so a file gets
// the CID that "fenwick import" gives it. A block is named by {codec, key}, where key is its SHA-256 in hexadecimal.

export const chunkBytes = 256 * 1024;
export const rawCodec = 0x55, protobufCodec = 0x70;
const maxLinkCount = 174;
const rawType = 0, directoryType = 1, fileType = 2, shardedDirectoryType = 5;
const sha256Prefix = [0x12, 32];
const base32Digits = "abcdefghijklmnopqrstuvwxyz234567";
const base58Digits = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz";

export const parseHex = text => text.match(/../g).map(pair => parseInt(pair, 16));
export const formatHex = bytes => Array.from(bytes, value => value.toString(16).padStart(2, "0")).join("");
const encodeCID = block => [1, block.codec, ...sha256Prefix, ...parseHex(block.key)];

// decodeCID returns null unless bytes is a CID of version 0 or 1 with a SHA-256 digest.
function decodeCID(bytes) {
  const [, codecHex = "70", key] = formatHex(bytes).match(/^(?:01(55|70))?1220(.{64})$/) ?? [];
  return key ? { codec: parseInt(codecHex, 16), key } : null;
}

export function formatCID(block) {
  const bits = encodeCID(block).map(value => value.toString(2).padStart(8, "0")).join("");
  return "b" + bits.match(/.{1,5}/g).map(group => base32Digits[parseInt(group.padEnd(5, "0"), 2)]).join("");
}

// findReference returns {root, names} for the first CID or key in text, which may be a link, and the path that follows it, or null.
// isKey is set for a key without a path.
export function findReference(text, decode = decodeName) {
  const match = text.trim().match(/\b(?:(b[a-z2-7]{58})|(Qm[a-z1-9]{44})|([0-9a-f]{64}))\b(\/.*)?/i);
  const root = match && decodeReference(match);
  if (!root) return null;
  const path = match[4] ?? "";
  const names = (isURL(text) ? path.replace(/[?#].*/, "") : path).split("/").filter(Boolean).map(decode);
  const isKey = Boolean(match[3]) && names.length === 0;
  return names.some(name => name === "." || name === "..") ? null : { root, names, isKey }; // A browser would resolve those itself.
}

const isURL = text => text.includes("://");

// findTypedReference takes a path that is no URL literally. It may be a part of a link, so its fallback has the unescaped names.
export function findTypedReference(text) {
  const unescaped = findReference(text), literal = findReference(text, name => name);
  return isURL(text) || !literal ? unescaped : { ...literal, fallback: /%[0-9a-f]{2}/i.test(text) ? unescaped : null };
}

function decodeName(name) {
  try {
    return decodeURIComponent(name);
  } catch { // It was typed with a literal "%".
    return name;
  }
}

// formatReference is the inverse of findReference, and a valid part of a URL.
export const formatReference = ({ root, names }) => [formatCID(root), ...names.map(encodeURIComponent)].join("/");

function decodeReference([, cidV1, cidV0, key]) {
  if (cidV1) {
    const bits = Array.from(cidV1.toLowerCase().slice(1), digit => base32Digits.indexOf(digit).toString(2).padStart(5, "0"));
    return decodeCID(bits.join("").match(/.{8}/g).map(group => parseInt(group, 2)));
  }
  if (cidV0) {
    const value = Array.from(cidV0).reduce((sum, digit) => sum * 58n + BigInt(base58Digits.indexOf(digit)), 0n);
    return decodeCID(parseHex(value.toString(16)));
  }
  return key ? { codec: rawCodec, key: key.toLowerCase() } : null;
}

// encodeVarint divides, because bitwise operators would truncate a size to 32 bits.
const encodeVarint = value => value < 128 ? [value] : [128 + value % 128, ...encodeVarint(Math.floor(value / 128))];
const encodeInteger = (fieldNumber, value) => [fieldNumber * 8, ...encodeVarint(value)];
const encodeBytes = (fieldNumber, bytes) => [fieldNumber * 8 + 2, ...encodeVarint(bytes.length), ...bytes];
const sumField = (blocks, field) => blocks.reduce((sum, block) => sum + block[field], 0);

// encodeNode returns a dag-pb block without its key. totalBytes counts every block at and under one, and fileBytes only the content.
function encodeNode(children, metadata) {
  const links = children.flatMap(child => encodeBytes(2, [
    ...encodeBytes(1, encodeCID(child)), ...encodeBytes(2, new TextEncoder().encode(child.name ?? "")), ...encodeInteger(3, child.totalBytes),
  ]));
  const content = Uint8Array.from([...links, ...encodeBytes(1, metadata)]);
  return { codec: protobufCodec, content, totalBytes: content.length + sumField(children, "totalBytes"), fileBytes: sumField(children, "fileBytes") };
}

const encodeFileNode = children => encodeNode(children, [
  ...encodeInteger(1, fileType), ...encodeInteger(3, sumField(children, "fileBytes")), ...children.flatMap(child => encodeInteger(4, child.fileBytes)),
]);

// saveTree links the saved chunks into a file under name in a directory. It returns the new blocks, with the directory first.
// saveBlocks receives the contents of one level and its number, and returns their keys.
export async function saveTree(name, chunks, saveBlocks) {
  const levels = [];
  const saveLevel = async nodes => {
    const keys = await saveBlocks(nodes.map(node => node.content), levels.length);
    levels.unshift(nodes.map((node, index) => ({ ...node, key: keys[index] })));
    return levels[0];
  };
  let blocks = chunks;
  while (blocks.length > 1) {
    const length = Math.ceil(blocks.length / maxLinkCount);
    blocks = await saveLevel(Array.from({ length }, (_, index) => encodeFileNode(blocks.slice(index * maxLinkCount, (index + 1) * maxLinkCount))));
  }
  await saveLevel([encodeNode([{ ...blocks[0], name }], encodeInteger(1, directoryType))]);
  return levels.flat();
}

export class InvalidBlockError extends Error {}

// decodeFields returns the values of each field number of a protobuf message.
function decodeFields(bytes = new Uint8Array()) {
  const fields = {};
  let offset = 0;
  const readVarint = () => {
    for (let value = 0, scale = 1; offset < bytes.length; scale *= 128) {
      value += bytes[offset] % 128 * scale;
      if (bytes[offset++] < 128) return value;
    }
    throw new InvalidBlockError("block ends within an integer");
  };
  while (offset < bytes.length) {
    const tag = readVarint(), value = readVarint();
    const isBytes = tag % 8 === 2 && value <= bytes.length - offset;
    if (!isBytes && tag % 8 !== 0) throw new InvalidBlockError(`block has an invalid field at offset ${offset}`);
    (fields[Math.floor(tag / 8)] ??= []).push(isBytes ? bytes.subarray(offset, offset += value) : value);
  }
  return fields;
}

export function decodeNode(bytes) {
  const fields = decodeFields(bytes), metadata = decodeFields(fields[1]?.[0]), type = metadata[1]?.[0];
  const links = (fields[2] ?? []).map(decodeFields).map(link => {
    const block = decodeCID(link[1]?.[0] ?? []);
    if (!block) throw new InvalidBlockError("block links to an unsupported CID");
    return { ...block, name: new TextDecoder("utf-8", { ignoreBOM: true }).decode(link[2]?.[0]), totalBytes: link[3]?.[0] };
  });
  const isSharded = type === shardedDirectoryType;
  return {
    links, isSharded, isDirectory: isSharded || type === directoryType, isFile: type === fileType || type === rawType,
    data: metadata[2]?.[0] ?? new Uint8Array(), fileBytes: metadata[3]?.[0], childSizes: metadata[4] ?? [],
  };
}
