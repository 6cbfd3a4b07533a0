#!/usr/bin/env python3
"""Verifies Fenwick prune logs. Written from docs/prune-log.md alone, with the standard library only.

Exits 0 if every entry is valid, 1 at the first problem, and 2 if the arguments cannot be read or the gateway stays unavailable.
"""

import argparse
import collections
import functools
import hashlib
import hmac
import http.client
import io
import itertools
import json
import pathlib
import struct
import sys
import time
import urllib.error
import urllib.request
import zlib

MAGIC = b"fenwick-prunelog"
MARKER = b"--fenwick-commit"
MAX_FILE_BYTES = 64 << 20
MAX_RECORD_SIZE = 4 << 20
GROUP_SIZE, PROOF_QUORUM = 7, 6


class InvalidLog(Exception):
    """The log fails a check of docs/prune-log.md."""


def require(condition, reason):
    if not condition:
        raise InvalidLog(reason)


# Ed25519 verification (RFC 8032, section 5.1), on points in extended coordinates.
PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME


def add_points(p, q):
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % PRIME, (p[1] + p[0]) * (q[1] + q[0]) % PRIME
    c, d = 2 * p[3] * q[3] * CURVE_D % PRIME, 2 * p[2] * q[2] % PRIME
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % PRIME, g * h % PRIME, f * g % PRIME, e * h % PRIME


def decode_point(encoded):
    """Returns None if the 32 bytes are not the canonical encoding of a point."""
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, PRIME) % PRIME
    x = pow(x_squared, (PRIME + 3) // 8, PRIME)
    if x * x % PRIME != x_squared:
        x = x * pow(2, (PRIME - 1) // 4, PRIME) % PRIME
    if y >= PRIME or x * x % PRIME != x_squared or (x == 0 and sign):
        return None
    if x & 1 != sign:
        x = PRIME - x
    return x, y, 1, x * y % PRIME


BASE_POINT = (4 * pow(5, -1, PRIME) % PRIME).to_bytes(32, "little")
NEUTRAL_POINT = (0, 1, 1, 0)


@functools.lru_cache(maxsize=1024)  # A log has the signatures of a node's neighbours, many times each.
def compute_multiples(encoded):
    """Returns digit * 16**index * point at [index][digit], or None if encoded is not a point."""
    point, table = decode_point(encoded), []
    if point is None:
        return None
    for _ in range(64):
        *row, point = itertools.accumulate([point] * 16, add_points, initial=NEUTRAL_POINT)
        table.append(row)
    return table


def multiply_point(scalar, multiples):
    return functools.reduce(add_points, (row[scalar >> 4 * index & 15] for index, row in enumerate(multiples)))


@functools.lru_cache(maxsize=65536)  # Certificates repeat in every intent.
def verify_signature(public_key, message, signature):
    multiples, s = compute_multiples(public_key), int.from_bytes(signature[32:], "little")
    if multiples is None or s >= ORDER:
        return False
    k = int.from_bytes(hashlib.sha512(signature[:32] + public_key + message).digest(), "little") % ORDER
    x, y, z, t = multiply_point(k, multiples)
    x, y, z, _ = add_points(multiply_point(s, compute_multiples(BASE_POINT)), (-x, y, z, -t))
    inverse = pow(z, -1, PRIME)
    return signature[:32] == (y * inverse % PRIME | (x * inverse % PRIME & 1) << 255).to_bytes(32, "little")


class Fields(io.BytesIO):
    """Reads the fields of an entry in order."""

    def read_bytes(self, size):
        field = self.read(size)
        require(len(field) == size, "the body is too short")
        return field

    def read_integer(self, size, signed=False):
        return int.from_bytes(self.read_bytes(size), "big", signed=signed)

    def read_bitmap(self, bit_count):
        """Returns the indexes of the set bits in ascending order."""
        bitmap = self.read_bytes((bit_count + 7) // 8)
        indexes = [index for index in range(8 * len(bitmap)) if bitmap[index // 8] >> index % 8 & 1]
        require(not indexes or indexes[-1] < bit_count, "a bitmap has an unused bit set")
        return indexes

    def read_certificate(self, authority, version):
        """Returns the public key, the position, the issuer's public key and the terms."""
        public_key, position, signature = self.read_bytes(32), self.read_bytes(32), self.read_bytes(64)
        terms = self.read_bytes(self.read_integer(2)) if version >= 3 else b""
        issuer = find_issuer(terms, authority) if terms else authority
        message = (b"fenwick certificate v2\0" if terms else b"fenwick certificate v1\0") + authority + public_key + position + terms
        require(verify_signature(issuer, message, signature), f"the certificate of {position.hex()} is invalid")
        return public_key, position, issuer, terms


def find_issuer(terms, authority):
    """Verifies the terms of a certificate, and returns the public key that must have signed it."""
    fields = Fields(terms)
    serial, issued_at, _ = fields.read_integer(8), fields.read_integer(8, signed=True), fields.read_bytes(8)
    fields.read_bytes(fields.read_integer(1))
    has_delegation = fields.read_integer(1)
    require(len(terms) <= 512 and serial > 0 and has_delegation <= 1, "the terms of a certificate are malformed")
    if not has_delegation:
        return authority
    content, signature = fields.read_bytes(65), fields.read_bytes(64)
    require(verify_signature(authority, b"fenwick statement v1\0" + authority + content, signature), "a delegation is invalid")
    role, registrar, _, expires_at, first_serial, last_serial = struct.unpack(">B32sqqQQ", content)
    require(role == 3 and issued_at <= expires_at and first_serial <= serial <= last_serial, "a delegation does not permit its certificate")
    return registrar


def has_valid_checksum(data):
    return zlib.crc32(data[:-4]) == int.from_bytes(data[-4:], "big")


def is_ascending(values):
    return all(a < b for a, b in zip(values, values[1:]))


def split_entries(content, version):
    """Returns the entries of a file, and whether it has a torn tail."""
    require(len(content) <= MAX_FILE_BYTES, "the file is larger than 64 MiB")
    require(content[:20] == MAGIC + version.to_bytes(4, "big") and has_valid_checksum(content[:24]), f"no preamble of format version {version}")
    entries, offset = [], 24
    while True:
        while entries and content.startswith(MARKER, offset):
            offset += len(MARKER)
        length = int.from_bytes(content[offset : offset + 4], "big")
        if not 125 <= length <= min(1 << 20, len(content) - offset) or not has_valid_checksum(content[offset : offset + length]):
            break
        entries.append(content[offset : offset + length])
        offset += length
    tail = content[offset:]
    require(entries and MARKER not in tail and (len(tail) != 16 or 0 in tail), f"entry {len(entries)}: damaged bytes")
    return entries, bool(tail)


def find_proved(held_lists):
    """Returns the key indexes that are in at least PROOF_QUORUM of held_lists."""
    return {index for index, count in collections.Counter(itertools.chain(*held_lists)).items() if count >= PROOF_QUORUM}


class LogFile:
    """One file that has passed the checks of a file, an intent and an outcome."""

    def __init__(self, path, authority, ring_count):
        self.path, self.authority, self.ring_count = path, authority, ring_count
        self.ring_prefixes = {}  # certificate: the prefixes of its latest ring assignment
        self.is_sealed, self.nonces = False, []
        self.open_intents = {}  # entry number: (nonce, key and digest pairs, indexes of the held keys by prover)
        self.deletions = []  # (nonce, key and digest) of the confirmed deletions
        location = str(path)
        try:
            with open(path, "rb") as file:
                content = file.read(MAX_FILE_BYTES + 1)
            self.version = 3 if int.from_bytes(content[16:20], "big") >= 3 else min(ring_count, 2)
            self.entries, self.has_torn_tail = split_entries(content, self.version)
            for number, entry in enumerate(self.entries):
                location = f"{path}: entry {number}"
                self.verify_entry(number, entry)
        except InvalidLog as error:
            raise InvalidLog(f"{location}: {error}") from None

    def verify_entry(self, number, entry):
        fields = Fields(entry[4:-68])
        entry_type = fields.read_bytes(1)
        require(fields.read_integer(4) == number, "the entry has another number")
        fields.read_bytes(16)
        previous_hash = fields.read_bytes(32)
        require(entry_type in (b"IOS" if number else b"H"), f"unexpected type {entry_type!r}")
        require(not self.is_sealed, "the entry follows a seal")
        require(number == 0 or previous_hash == self.last_hash, "previous_hash is not the hash of the preceding entry")
        if entry_type == b"H":
            require(fields.read_bytes(32) == self.authority, "the log belongs to another network")
            self.pruner, self.previous_hash = fields.read_certificate(self.authority, self.version), previous_hash
            self.chain, self.index, self.deletion_count = fields.read_integer(8), fields.read_integer(4), fields.read_integer(8)
        elif entry_type == b"I":
            self.open_intents[number] = self.verify_intent(fields)
        elif entry_type == b"O":
            self.verify_outcome(fields)
        require(not fields.read(), "the body is too long")
        self.last_hash, self.is_sealed = hashlib.sha256(entry[:-68]).digest(), entry_type == b"S"
        message = b"fenwick prune log entry v1\0" + self.last_hash
        require(verify_signature(self.pruner[0], message, entry[-68:-4]), "the pruner's signature is invalid")

    def verify_intent(self, fields):
        nonce, _, key_count, proof_count = fields.read_bytes(32), fields.read_bytes(8), fields.read_integer(4), fields.read_integer(1)
        require(1 <= key_count <= 8192, f"{key_count} keys, expected 1 to 8192")
        group = [fields.read_certificate(self.authority, self.version) for _ in range(GROUP_SIZE)]
        public_keys, positions, *_ = zip(*group)
        require(is_ascending(positions) and len(set(public_keys)) == GROUP_SIZE, "the group is not 7 distinct members in order")
        require(self.pruner[0] not in public_keys and self.pruner[1] not in positions, "the pruner is in the group")
        checkpoints = [fields.read_bytes(152) for _ in range(fields.read_integer(1) if self.version >= 3 else 0)]
        require(is_ascending(checkpoints), "the checkpoints are not strictly ascending")
        pairs = [fields.read_bytes(64) for _ in range(key_count)]
        require(is_ascending([pair[:32] for pair in pairs]), "the keys are not strictly ascending")
        held_by_prover, uncited = {}, set(checkpoints)
        for _ in range(proof_count):
            prover, signature, held = fields.read_integer(1), fields.read_bytes(64), fields.read_bitmap(key_count)
            require(prover < GROUP_SIZE and positions[prover] not in held_by_prover, f"prover index {prover} is out of range or repeated")
            cited = [checkpoints[index] for index in fields.read_bitmap(len(checkpoints))]
            require(len(cited) <= 8 and is_ascending([checkpoint[:32] for checkpoint in cited]), "a proof cites too many checkpoints")
            held_hash = hashlib.sha256(b"".join(pairs[index] for index in held)).digest()
            message = b"".join([b"fenwick proof v1\0", self.authority, self.pruner[1], positions[prover], nonce, held_hash, *positions, *cited])
            require(verify_signature(public_keys[prover], message, signature), f"the proof of {positions[prover].hex()} is invalid")
            held_by_prover[positions[prover]] = held
            uncited.difference_update(cited)
        require(not uncited, "no proof cites one of the checkpoints")
        if self.ring_count > 1:
            self.verify_rings(fields, [*group, self.pruner], pairs)
        self.nonces.append(nonce)
        return nonce, pairs, held_by_prover

    def verify_rings(self, fields, parties, pairs):
        previous_index = -1
        while index := fields.read(1):
            require(previous_index < index[0] < len(parties), f"party index {index[0]} is out of range or not ascending")
            require(fields.read_integer(2) == 4 * self.ring_count, f"a ring assignment is not for {self.ring_count} rings")
            previous_index, party, signature, prefixes = index[0], parties[index[0]], fields.read_bytes(64), fields.read_bytes(4 * self.ring_count)
            message = b"".join([b"fenwick ring prefixes v1\0", self.authority, *party[:2], prefixes])
            require(verify_signature(party[2], message, signature), f"the ring assignment of {party[1].hex()} is invalid")
            self.ring_prefixes[party] = prefixes
        require(all(party in self.ring_prefixes for party in parties), "a party has no ring assignment")
        ring_index, *other_indexes = {pair[0] * self.ring_count // 256 for pair in pairs}
        require(not other_indexes, "the keys are on several rings")
        for member in parties[:GROUP_SIZE]:
            require(any(self.ring_prefixes[member][4 * ring_index :][:4]), f"group member {member[1].hex()} is not on ring {ring_index}")

    def verify_outcome(self, fields):
        number, _ = fields.read_integer(4), fields.read_bytes(8)
        require(number in self.open_intents, f"entry {number} is not an intent without an outcome")
        nonce, pairs, held_by_prover = self.open_intents.pop(number)
        proved, previous_end = find_proved(held_by_prover.values()), 0
        change_count = fields.read_integer(1) if self.version >= 3 else 0
        require(change_count <= 8, f"{change_count} changed groups, expected at most 8")
        for _ in range(change_count):
            start, end, group = fields.read_integer(4), fields.read_integer(4), [fields.read_bytes(32) for _ in range(GROUP_SIZE)]
            require(previous_end <= start < end <= len(pairs), f"a changed group has the key indexes [{start}, {end})")
            require(is_ascending(group) and self.pruner[1] not in group, "a changed group is not 7 other members in order")
            proved -= set(range(start, end)) - find_proved(held_by_prover.get(position, []) for position in group)
            previous_end = end
        deleted = fields.read_bitmap(len(pairs))
        require(proved.issuperset(deleted), f"a deleted key has fewer than {PROOF_QUORUM} proofs")
        self.deletions += [(nonce, pairs[index]) for index in deleted]

    def list_unconfirmed(self):
        return [(nonce, pairs[index]) for nonce, pairs, held in self.open_intents.values() for index in find_proved(held.values())]


def verify_chains(files):
    """Applies the checks that span files, and returns the files without duplicates."""
    longest = {}
    for file in sorted(files, key=lambda file: -len(file.entries)):
        kept = longest.setdefault((file.pruner, file.chain, file.index), file)
        require(kept.entries[: len(file.entries)] == file.entries, f"{file.path} contradicts {kept.path}")
    previous, nonces = None, set()
    for _, file in sorted(longest.items()):
        if previous and previous.pruner == file.pruner:
            require(previous.chain == file.chain, f"node {file.pruner[1].hex()} has two chains, in {previous.path} and {file.path}")
            require(previous.is_sealed and not previous.has_torn_tail, f"{previous.path} does not end with a seal")
            expected = (previous.index + 1, previous.last_hash, previous.deletion_count + len(previous.deletions))
            require((file.index, file.previous_hash, file.deletion_count) == expected, f"{file.path} does not continue {previous.path}")
        require(file.index > 0 or (file.previous_hash == bytes(32) and file.deletion_count == 0), f"{file.path} has index 0 but a predecessor")
        for nonce in file.nonces:
            require(nonce not in nonces, f"{file.path}: nonce {nonce.hex()} is used twice")
            nonces.add(nonce)
        previous = file
    return longest.values()


class GatewayUnavailable(Exception):
    """The gateway has neither returned a record nor reported it absent, so the log has no verdict."""


def is_absence_report(error, key):
    """Tells a gateway's report that the record key is absent from the 404 of a proxy or of a wrong URL."""
    try:
        document = json.loads(error.read(16 << 10))
        return document["code"] == "not_found" and key.hex() in document["error"]
    except (OSError, http.client.HTTPException, ValueError, KeyError, TypeError):
        return False


def fetch_record(gateway, key, retry_timeout):
    """Returns the bytes of the record key. Retries transient failures for retry_timeout seconds."""
    deadline, delay = None, 0.1
    while True:
        try:
            with urllib.request.urlopen(f"{gateway.rstrip('/')}/v1/records/{key.hex()}", timeout=60) as response:
                data = response.read(MAX_RECORD_SIZE + 1)
                if response.length and len(data) <= MAX_RECORD_SIZE:
                    raise http.client.IncompleteRead(data, response.length)
                return data
        except (OSError, http.client.HTTPException) as error:
            status = error.code if isinstance(error, urllib.error.HTTPError) else None
            require(status != 404 or not is_absence_report(error, key), f"record {key.hex()} cannot be fetched: {error}")
            deadline = deadline or time.monotonic() + retry_timeout
            if status not in (None, 408, 429, 500, 502, 503, 504) or time.monotonic() >= deadline:
                raise GatewayUnavailable(f"record {key.hex()} cannot be fetched: {error}") from None
        time.sleep(delay)
        delay = min(2 * delay, 5)


def verify_digest(gateway, nonce, pair, retry_timeout):
    key, digest = pair[:32], pair[32:]
    data = fetch_record(gateway, key, retry_timeout)
    if hashlib.sha256(data).digest() != key:
        raise GatewayUnavailable(f"the gateway returned other bytes for {key.hex()}")
    require(hmac.digest(nonce, data, "sha256") == digest, f"the digest of {key.hex()} is not that of its bytes")


def list_files(path):
    if not path.is_dir():
        return [path]
    entries = [entry for entry in path.iterdir() if not entry.name.startswith(".") and not entry.name.endswith(".log.tmp")]
    files = sorted(entry for entry in entries if entry.suffix == ".log")
    if entries and not files and not any(entry.suffix == ".netlog" for entry in entries):
        raise InvalidLog(f"directory {path} has {len(entries)} entries but no *.log file")
    return files


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", required=True, type=pathlib.Path, help="the network file")
    parser.add_argument("--gateway", help="also fetch the records from this URL and recompute the digests")
    parser.add_argument("--retry-timeout", type=float, default=120, metavar="SECONDS", help="for how long to retry one record (default: 120)")
    parser.add_argument("paths", nargs="+", type=pathlib.Path, metavar="PATH", help="a log file or a directory of them")
    arguments = parser.parse_args()
    if arguments.gateway == "":
        parser.error("--gateway is empty, expected a URL")
    try:
        network = json.loads(arguments.network.read_bytes())
        authority, ring_count = bytes.fromhex(network["authority"]), network.get("ring_count") or 1
        if ring_count not in (1, 2, 4, 8, 16, 32, 64):
            raise ValueError(f"ring_count is {ring_count!r}, expected a power of two from 1 to 64")
        if len(authority) != 32:
            raise ValueError(f"authority has {len(authority)} bytes, expected 32")
        files = verify_chains([LogFile(file, authority, ring_count) for path in arguments.paths for file in list_files(path)])
        confirmed = [deletion for file in files for deletion in file.deletions]
        unconfirmed = [deletion for file in files for deletion in file.list_unconfirmed()]
        if arguments.gateway:
            for nonce, pair in confirmed + unconfirmed:
                verify_digest(arguments.gateway, nonce, pair, arguments.retry_timeout)
    except InvalidLog as error:
        sys.exit(f"invalid: {error}")
    except GatewayUnavailable as error:
        parser.exit(2, f"no verdict: {error}\n")
    except (OSError, ValueError, KeyError, TypeError) as error:
        parser.error(f"cannot read the network file or a log: {error!r}")
    print(f"valid: {len(files)} files, {len(confirmed)} confirmed and {len(unconfirmed)} unconfirmed deletions")


if __name__ == "__main__":
    main()
