#!/usr/bin/env python3
"""Verifies Fenwick prune logs, and their heads and groups against the notaries' network logs.

Written from docs/prune-log.md and docs/certificates.md alone, with the standard library only.
Exits 0 if every entry is valid, 1 at the first problem, and 2 if the arguments cannot be read or the gateway stays unavailable.
"""

import argparse
import bisect
import codecs
import collections
import fractions
import functools
import hashlib
import hmac
import http.client
import io
import itertools
import json
import pathlib
import re
import struct
import sys
import time
import urllib.error
import urllib.request
import zlib

MAGIC = b"fenwick-prunelog"
MARKER = b"--fenwick-commit"
MAX_FILE_BYTES = 64 << 20
MAX_NETWORK_LOG_BYTES = 512 << 20
MAX_RECORD_SIZE = 4 << 20
GROUP_SIZE, PROOF_QUORUM = 7, 6
DELEGATION_SIZE = 129
HEAD_SIZE = 24
RECENT_NANOSECONDS = 25 * 24 * 3600 * 10**9
RING_SIZE = 2**256
ABSENT, JOINING, ACTIVE, LEAVING = range(4)
VERIFIED, UNVERIFIED, CONTRADICTED = "verified", "unverified", "contradicted"
NANOSECONDS_BY_UNIT = {"ns": 1, "us": 10**3, "µs": 10**3, "μs": 10**3, "ms": 10**6, "s": 10**9, "m": 60 * 10**9, "h": 3600 * 10**9}

# pairs has each key with its digest, and group the challenged positions. The two dictionaries are keyed by position.
Intent = collections.namedtuple("Intent", "nonce pairs group held_by_prover cited_by_prover")
# An intent with confirmed deletions. deletion_count is the chain's count at the outcome.
Batch = collections.namedtuple("Batch", "location pruner chain intent deleted_keys deletion_count")
# The fields are in the order of their encoding.
Checkpoint = collections.namedtuple("Checkpoint", "notary started_at size time root signature")
CHECKPOINT_FORMAT = struct.Struct(">32sqQq32s64s")
Head = collections.namedtuple("Head", "time deletion_count hash_prefix")
# takeovers has the (time, first, last) of each range that the member took over before its next entry.
MemberEntry = collections.namedtuple("MemberEntry", "time state takeovers")
Witness = collections.namedtuple("Witness", "time position checkpoint")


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


def decode_delegation(encoded, authority):
    """Returns kind, subject, sequence, expires_at, first_serial and last_serial, or None if the signature is invalid."""
    content, signature = encoded[:-64], encoded[-64:]
    if not verify_signature(authority, b"fenwick statement v1\0" + authority + content, signature):
        return None
    return struct.unpack(">B32sqqQQ", content)


def find_issuer(terms, authority):
    """Verifies the terms of a certificate, and returns the public key that must have signed it."""
    fields = Fields(terms)
    serial, issued_at, _ = fields.read_integer(8), fields.read_integer(8, signed=True), fields.read_bytes(8)
    fields.read_bytes(fields.read_integer(1))
    has_delegation = fields.read_integer(1)
    require(len(terms) <= 512 and serial > 0 and has_delegation <= 1, "the terms of a certificate are malformed")
    if not has_delegation:
        return authority
    delegation = decode_delegation(fields.read_bytes(DELEGATION_SIZE), authority)
    require(delegation, "a delegation is invalid")
    role, registrar, _, expires_at, first_serial, last_serial = delegation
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


def decode_checkpoint(encoded):
    return Checkpoint(*CHECKPOINT_FORMAT.unpack(encoded))


def has_valid_signature(checkpoint, authority):
    message = b"fenwick notary checkpoint v1\0" + authority + CHECKPOINT_FORMAT.pack(*checkpoint)[:-64]
    return verify_signature(checkpoint.notary, message, checkpoint.signature)


class LogFile:
    """One file that has passed the checks of a file, an intent and an outcome."""

    def __init__(self, path, authority, ring_count):
        self.path, self.authority, self.ring_count = path, authority, ring_count
        self.ring_prefixes = {}  # certificate: the prefixes of its latest ring assignment
        self.is_sealed, self.nonces, self.batches, self.cited_checkpoints = False, [], [], set()
        self.open_intents = {}  # entry number: Intent
        self.heads = set()  # (count at the entry, first 16 bytes of its hash) of every entry
        self.deletions = []  # (nonce, key and digest) of the confirmed deletions
        location = str(path)
        try:
            with open(path, "rb") as file:
                content = file.read(MAX_FILE_BYTES + 1)
            self.digest = hashlib.sha256(content).hexdigest()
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
        written_at, _ = fields.read_integer(8, signed=True), fields.read_bytes(8)
        previous_hash = fields.read_bytes(32)
        require(entry_type in (b"IOS" if number else b"H"), f"unexpected type {entry_type!r}")
        require(not self.is_sealed, "the entry follows a seal")
        require(number == 0 or previous_hash == self.last_hash, "previous_hash is not the hash of the preceding entry")
        if entry_type == b"H":
            require(fields.read_bytes(32) == self.authority, "the log belongs to another network")
            self.pruner, self.previous_hash = fields.read_certificate(self.authority, self.version), previous_hash
            self.created_at = written_at
            self.chain, self.index, self.deletion_count = fields.read_integer(8), fields.read_integer(4), fields.read_integer(8)
        elif entry_type == b"I":
            self.open_intents[number] = self.verify_intent(fields)
        elif entry_type == b"O":
            self.verify_outcome(fields)
        require(not fields.read(), "the body is too long")
        self.last_written_at = written_at
        self.last_hash, self.is_sealed = hashlib.sha256(entry[:-68]).digest(), entry_type == b"S"
        message = b"fenwick prune log entry v1\0" + self.last_hash
        require(verify_signature(self.pruner[0], message, entry[-68:-4]), "the pruner's signature is invalid")
        self.heads.add((self.count_deletions(), self.last_hash[:16]))

    def count_deletions(self):
        """Returns the chain's count at the last entry that was read."""
        return self.deletion_count + len(self.deletions)

    def verify_intent(self, fields):
        nonce, _, key_count, proof_count = fields.read_bytes(32), fields.read_bytes(8), fields.read_integer(4), fields.read_integer(1)
        require(1 <= key_count <= 8192, f"{key_count} keys, expected 1 to 8192")
        group = [fields.read_certificate(self.authority, self.version) for _ in range(GROUP_SIZE)]
        public_keys, positions, *_ = zip(*group)
        require(is_ascending(positions) and len(set(public_keys)) == GROUP_SIZE, "the group is not 7 distinct members in order")
        require(self.pruner[0] not in public_keys and self.pruner[1] not in positions, "the pruner is in the group")
        checkpoints = [fields.read_bytes(CHECKPOINT_FORMAT.size) for _ in range(fields.read_integer(1) if self.version >= 3 else 0)]
        require(is_ascending(checkpoints), "the checkpoints are not strictly ascending")
        pairs = [fields.read_bytes(64) for _ in range(key_count)]
        require(is_ascending([pair[:32] for pair in pairs]), "the keys are not strictly ascending")
        held_by_prover, cited_by_prover, uncited = {}, {}, set(checkpoints)
        for _ in range(proof_count):
            prover, signature, held = fields.read_integer(1), fields.read_bytes(64), fields.read_bitmap(key_count)
            require(prover < GROUP_SIZE and positions[prover] not in held_by_prover, f"prover index {prover} is out of range or repeated")
            cited = [checkpoints[index] for index in fields.read_bitmap(len(checkpoints))]
            require(len(cited) <= 8 and is_ascending([checkpoint[:32] for checkpoint in cited]), "a proof cites too many checkpoints")
            held_hash = hashlib.sha256(b"".join(pairs[index] for index in held)).digest()
            message = b"".join([b"fenwick proof v1\0", self.authority, self.pruner[1], positions[prover], nonce, held_hash, *positions, *cited])
            require(verify_signature(public_keys[prover], message, signature), f"the proof of {positions[prover].hex()} is invalid")
            held_by_prover[positions[prover]] = held
            cited_by_prover[positions[prover]] = set(map(decode_checkpoint, cited))
            uncited.difference_update(cited)
        require(not uncited, "no proof cites one of the checkpoints")
        if self.ring_count > 1:
            self.verify_rings(fields, [*group, self.pruner], pairs)
        self.nonces.append(nonce)
        self.cited_checkpoints.update(*cited_by_prover.values())
        return Intent(nonce, pairs, positions, held_by_prover, cited_by_prover)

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
        intent = self.open_intents.pop(number)
        pairs, held_by_prover = intent.pairs, intent.held_by_prover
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
        self.deletions += [(intent.nonce, pairs[index]) for index in deleted]
        if deleted:
            deleted_keys = [pairs[index][:32] for index in deleted]
            self.batches.append(Batch(f"{self.path}: entry {number}", self.pruner[1], self.chain, intent, deleted_keys, self.count_deletions()))

    def is_handed_over(self):
        return (self.path.parent / f".handed-over-{self.digest}").exists()

    def list_unconfirmed(self):
        intents = self.open_intents.values()
        return [(intent.nonce, intent.pairs[index]) for intent in intents for index in find_proved(intent.held_by_prover.values())]


def verify_chains(files):
    """Applies the checks that span files, and returns the files without duplicates."""
    longest, handed_over_files = {}, set()
    for file in sorted(files, key=lambda file: -len(file.entries)):
        kept = longest.setdefault((file.pruner, file.chain, file.index), file)
        require(kept.entries[: len(file.entries)] == file.entries, f"{file.path} contradicts {kept.path}")
        if len(file.entries) == len(kept.entries) and file.is_handed_over():
            handed_over_files.add(kept)
    previous, nonces = None, set()
    for _, file in sorted(longest.items()):
        if previous and (previous.pruner, previous.chain) == (file.pruner, file.chain):
            require(previous.is_sealed and not previous.has_torn_tail, f"{previous.path} does not end with a seal")
            expected = (previous.index + 1, previous.last_hash, previous.count_deletions())
            require((file.index, file.previous_hash, file.deletion_count) == expected, f"{file.path} does not continue {previous.path}")
        require(file.index > 0 or (file.previous_hash == bytes(32) and file.deletion_count == 0), f"{file.path} has index 0 but a predecessor")
        for nonce in file.nonces:
            require(nonce not in nonces, f"{file.path}: nonce {nonce.hex()} is used twice")
            nonces.add(nonce)
        previous = file
    chains_by_pruner = collections.defaultdict(lambda: collections.defaultdict(list))
    for _, file in sorted(longest.items()):
        chains_by_pruner[file.pruner[1]][file.chain].append(file)
    for position, chains in chains_by_pruner.items():
        for chain, other in itertools.permutations(chains.values(), 2):
            is_other_later = other[0].created_at > chain[0].created_at and other[-1].last_written_at > chain[-1].last_written_at
            require(
                chain[-1] in handed_over_files or (other[-1] in handed_over_files and not is_other_later),
                f"node {position.hex()} has two chains, in {chain[-1].path} and {other[0].path}",
            )
    return longest.values()


def parse_duration(text):
    """Returns the nanoseconds of a duration in Go's syntax."""
    term = rf"(\d+(?:\.\d*)?|\.\d+)({'|'.join(NANOSECONDS_BY_UNIT)})"
    if not re.fullmatch(rf"\+?(?:{term})+", text):
        raise ValueError(f"the duration is {text!r}, expected a value such as 1h0m0s")
    return sum(int(fractions.Fraction(number) * NANOSECONDS_BY_UNIT[unit]) for number, unit in re.findall(term, text))


def list_public_keys(member_records):
    return [bytes.fromhex(record["certificate"]["public_key"]) for record in member_records or []]


class Network:
    """The trusted network file."""

    def __init__(self, path):
        document = json.loads(path.read_bytes())
        self.authority, self.ring_count = bytes.fromhex(document["authority"]), document.get("ring_count") or 1
        if self.ring_count not in (1, 2, 4, 8, 16, 32, 64):
            raise ValueError(f"ring_count is {self.ring_count!r}, expected a power of two from 1 to 64")
        if len(self.authority) != 32:
            raise ValueError(f"authority has {len(self.authority)} bytes, expected 32")
        self.departure_timeout = max(parse_duration(document["hour"]) // 6, 4 * 10**9)
        self.founding_notaries = list_public_keys(document.get("founders"))[:3]
        self.revoked_notaries = set(list_public_keys(document.get("revocations")))
        for statement in document.get("statements") or []:
            if statement["kind"] == 4:
                self.revoked_notaries.add(bytes.fromhex(statement["subject"]))


class MerkleTree:
    """Computes the tree hash of RFC 6962 incrementally."""

    def __init__(self):
        self.leaf_count, self.subtree_hashes = 0, []  # The complete subtrees, largest first.

    def append_leaf(self, leaf):
        self.leaf_count += 1
        digest, size = hashlib.sha256(b"\0" + leaf).digest(), self.leaf_count
        while size % 2 == 0:
            digest, size = hashlib.sha256(b"\1" + self.subtree_hashes.pop() + digest).digest(), size // 2
        self.subtree_hashes.append(digest)

    def compute_root(self):
        return functools.reduce(lambda right, left: hashlib.sha256(b"\1" + left + right).digest(), reversed(self.subtree_hashes))


def split_signed_entries(content, authority):
    """Yields (entry, time of the next checkpoint) for a network log, up to its last validly signed checkpoint."""
    offset, unsigned_entries = 0, []
    while True:
        length, entry_type = int.from_bytes(content[offset : offset + 4], "big"), content[offset + 4 : offset + 5]
        if not 5 <= length <= len(content) - offset or entry_type not in b"HMRPWC":
            return
        entry = content[offset : offset + length]
        unsigned_entries.append(entry)
        offset += length
        if entry_type == b"C":
            checkpoint = decode_checkpoint(entry[5:]) if length == 5 + CHECKPOINT_FORMAT.size else None
            if not checkpoint or not has_valid_signature(checkpoint, authority):
                return
            yield from zip(unsigned_entries, itertools.repeat(checkpoint.time))
            unsigned_entries = []


class NetworkLog:
    """One copy of a network log whose bodies and checkpoints are valid."""

    def __init__(self, path, network):
        self.path, self.network, self.tree = path, network, MerkleTree()
        self.checkpoints, self.checkpoint_times, self.last_checkpoint = set(), [], None
        self.position_by_index = {}  # index of a member entry: position
        self.states = {}  # position: its MemberEntry values
        self.witnesses = []
        self.ring_prefixes = {}  # position: the prefixes of its first entry
        self.heads = {}  # position: its heads in the order of the log
        self.sorted_rings = {}  # ring index: the result of get_sorted_ring
        location = str(path)
        try:
            require(path.stat().st_size <= MAX_NETWORK_LOG_BYTES, "the file is larger than 512 MiB")
            for index, (entry, entry_time) in enumerate(split_signed_entries(path.read_bytes(), network.authority)):
                location = f"{path}: entry {index}"
                self.verify_entry(index, entry, entry_time)
            require(self.checkpoints, "no validly signed checkpoint")
        except InvalidLog as error:
            raise InvalidLog(f"{location}: {error}") from None

    def verify_entry(self, index, entry, entry_time):
        entry_type, fields = entry[4:5], Fields(entry[5:])
        require(entry_type in (b"MRPWC" if index else b"H"), f"unexpected type {entry_type!r}")
        if entry_type == b"H":
            self.verify_header(fields)
        elif entry_type == b"M":
            self.verify_member(fields, index, entry_time)
        elif entry_type == b"R":
            self.verify_takeover(fields, entry_time)
        elif entry_type == b"P":
            for _ in range(5, len(entry), HEAD_SIZE):
                self.verify_head(fields, entry_time)
        elif entry_type == b"W":
            position, checkpoint = self.read_member(fields), decode_checkpoint(fields.read_bytes(CHECKPOINT_FORMAT.size))
            require(has_valid_signature(checkpoint, self.network.authority), "the witnessed checkpoint has an invalid signature")
            self.witnesses.append(Witness(entry_time, position, checkpoint))
        else:
            self.verify_checkpoint(decode_checkpoint(fields.read()), index)
        require(not fields.read(), "the body is too long")
        self.tree.append_leaf(entry)

    def verify_header(self, fields):
        require(fields.read_bytes(14) == b"fenwick-netlog" and fields.read_integer(4) == 1, "no header of format version 1")
        require(fields.read_bytes(32) == self.network.authority, "the log belongs to another network")
        notary = fields.read_bytes(32)
        self.identity = notary, fields.read_integer(8, signed=True)
        encoded = fields.read()
        require(len(encoded) in (0, DELEGATION_SIZE), f"the delegation has {len(encoded)} bytes, expected 0 or {DELEGATION_SIZE}")
        delegation = decode_delegation(encoded, self.network.authority) if encoded else None
        is_delegated = delegation and delegation[:2] == (2, notary)
        require(is_delegated or notary in self.network.founding_notaries, f"{notary.hex()} is not a notary")

    def verify_member(self, fields, index, entry_time):
        position, state = fields.read_bytes(32), fields.read_integer(1)
        require(state <= LEAVING, f"the state is {state}, expected 0 to {LEAVING}")
        if self.network.ring_count > 1:
            self.ring_prefixes.setdefault(position, fields.read_bytes(4 * self.network.ring_count))
        self.position_by_index[index] = position
        self.states.setdefault(position, []).append(MemberEntry(entry_time, state, []))

    def read_member(self, fields):
        """Returns the position of the member that the next field names."""
        member_index = fields.read_integer(3)
        require(member_index in self.position_by_index, f"the member is entry {member_index}, expected an earlier member entry")
        return self.position_by_index[member_index]

    def verify_takeover(self, fields, entry_time):
        latest, ranges = self.states[self.read_member(fields)][-1], fields.read()
        require(latest.state == JOINING, f"the member of a takeover has the state {latest.state}, expected {JOINING}")
        require(ranges and len(ranges) % 8 == 0, f"the ranges of a takeover have {len(ranges)} bytes, expected a positive multiple of 8")
        for first, last in struct.iter_unpack(">4s4s", ranges):
            require(first <= last, f"a takeover has the range from {first.hex()} to {last.hex()}")
            latest.takeovers.append((entry_time, first, last))

    def verify_head(self, fields, entry_time):
        position, count, hash_prefix = self.read_member(fields), fields.read_integer(5), fields.read_bytes(16)
        require(count >= 1, "a head has the count 0, expected at least 1")
        self.heads.setdefault(position, []).append(Head(entry_time, count, hash_prefix))

    def verify_checkpoint(self, checkpoint, index):
        require((checkpoint.notary, checkpoint.started_at) == self.identity, "the checkpoint belongs to another log")
        require(checkpoint.size == index and checkpoint.root == self.tree.compute_root(), "wrong size or root: the log was altered")
        is_in_order = checkpoint.time > self.last_checkpoint.time if self.last_checkpoint else checkpoint.time == 0
        require(is_in_order, f"the checkpoint has the time {checkpoint.time}, expected times that ascend strictly from 0")
        self.checkpoints.add(checkpoint)
        self.checkpoint_times.append(checkpoint.time)
        self.last_checkpoint = checkpoint

    def compute_date(self, entry_time):
        return self.last_checkpoint.started_at + entry_time

    def compute_end_date(self):
        return self.compute_date(self.last_checkpoint.time)

    def is_stale(self, cited_time, head_time):
        """Returns whether the checkpoint at cited_time was superseded more than 3 departure timeouts before head_time."""
        next_index = bisect.bisect_right(self.checkpoint_times, cited_time)
        return next_index < len(self.checkpoint_times) and self.checkpoint_times[next_index] < head_time - 3 * self.network.departure_timeout

    def select_entries(self, position, start_time, end_time):
        """Returns the member's current entry at start_time, and the states of its changes up to end_time."""
        entries = self.states.get(position, [])
        earlier_entries = [MemberEntry(0, ABSENT, [])] + [entry for entry in entries if entry.time <= start_time]
        return earlier_entries[-1], [entry.state for entry in entries if start_time < entry.time <= end_time]

    def must_count(self, position, keys, start_time, end_time):
        """Returns whether the member must count for one of keys."""
        current, changes = self.select_entries(position, start_time, end_time)
        if current.state == ACTIVE:
            return not changes
        ranges = [(first, last) for takeover_time, first, last in current.takeovers if takeover_time <= start_time]
        return changes in ([], [ACTIVE]) and any(first <= key[:4] <= last for first, last in ranges for key in keys)

    def may_count(self, position, start_time, end_time):
        current, changes = self.select_entries(position, start_time, end_time)
        return any(state in (JOINING, ACTIVE) for state in (current.state, *changes))

    def compute_point(self, position, ring_index):
        """Returns None if the member is not on the ring."""
        if self.network.ring_count == 1:
            return int.from_bytes(position, "big")
        prefix = self.ring_prefixes[position][4 * ring_index :][:4]
        return int.from_bytes(prefix + hashlib.sha256(position).digest()[4:], "big") if any(prefix) else None

    def get_sorted_ring(self, ring_index):
        """Returns (point, position) in ascending order for the members on the ring, in any state."""
        if ring_index not in self.sorted_rings:
            members = [(self.compute_point(position, ring_index), position) for position in self.states]
            self.sorted_rings[ring_index] = sorted(member for member in members if member[0] is not None)
        return self.sorted_rings[ring_index]

    def find_nearer_members(self, group, keys):
        """Returns, for each position outside group in any state, those of keys to which it is nearer than a member of group."""
        keys_by_position = collections.defaultdict(set)
        for key in keys:
            ring_index, key_point = divmod(int.from_bytes(key, "big") * self.network.ring_count, RING_SIZE)
            ring = self.get_sorted_ring(ring_index)
            farthest_rank = max(rank_point(self.compute_point(member, ring_index), key_point) for member in group)
            successor_index = bisect.bisect_left(ring, (key_point,))
            for offsets in range(len(ring)), range(-1, -len(ring), -1):
                for offset in offsets:
                    point, position = ring[(successor_index + offset) % len(ring)]
                    if rank_point(point, key_point) >= farthest_rank:
                        break
                    if position not in group:
                        keys_by_position[position].add(key)
        return keys_by_position


def rank_point(point, key_point):
    """Returns a sort key that is lower for a point nearer to key_point, and highest for None."""
    if point is None:
        return RING_SIZE, 0
    return min((point - key_point) % RING_SIZE, (key_point - point) % RING_SIZE), point


def select_network_logs(copies, files, network):
    """Returns the longest copy of each unrevoked log by (notary, started_at), and verifies that none is forked."""
    logs = {}
    for copy in sorted(copies, key=lambda copy: copy.last_checkpoint.size):
        if copy.last_checkpoint.notary not in network.revoked_notaries:
            logs[copy.identity] = copy
    sources = [(copy.path, copy.checkpoints) for copy in copies] + [(file.path, file.cited_checkpoints) for file in files]
    sources += [(log.path, [witness.checkpoint for witness in log.witnesses]) for log in logs.values()]
    for path, checkpoints in sources:
        for checkpoint in checkpoints:
            log = logs.get((checkpoint.notary, checkpoint.started_at))
            if log and checkpoint not in log.checkpoints and checkpoint.size <= log.last_checkpoint.size:
                reason = f"notary {checkpoint.notary.hex()} has forked its log: {log.path} lacks checkpoint {checkpoint.size} of {path}"
                require(not has_valid_signature(checkpoint, network.authority), reason)
    return logs


def collect_heads(files):
    """Returns the (count, hash prefix) of every entry of files, by the pruner's position and then by chain."""
    heads_by_pruner = collections.defaultdict(lambda: collections.defaultdict(set))
    for file in files:
        heads_by_pruner[file.pruner[1]][file.chain] |= file.heads
    return heads_by_pruner


def is_found(head, pruner_heads):
    return (head.deletion_count, head.hash_prefix) in pruner_heads


class NetworkState:
    """Tells which dates are recent and which members are present. running_notaries is None without a .running-notaries file."""

    def __init__(self, logs_by_identity, running_notaries, unfetched, accepted_losses):
        self.unfetched, self.accepted_losses = unfetched, accepted_losses
        self.latest_logs = {notary: log for (notary, _), log in sorted(logs_by_identity.items())}
        self.current_logs = [log for notary, log in self.latest_logs.items() if running_notaries is None or notary in running_notaries]
        self.current_logs.sort(key=lambda log: (log.compute_end_date(), CHECKPOINT_FORMAT.pack(*log.last_checkpoint)))

    def describe_missing_log(self, position, accusation):
        """Returns accusation, unless the last fetch did not reach the node at position."""
        if position.hex() in self.unfetched:
            return f"node {position.hex()} was not fetched, so the given files lack a part of its logs"
        return accusation

    def is_recent(self, date, notary=None):
        logs = self.current_logs[(len(self.current_logs) - 1) // 2], self.latest_logs.get(notary)
        return all(date >= log.compute_end_date() - RECENT_NANOSECONDS for log in logs if log)

    def is_accepted(self, position, date):
        return position in self.accepted_losses and date <= self.accepted_losses[position]

    def is_present(self, position):
        states = self.current_logs[-1].states
        return position in states and states[position][-1].state != ABSENT


def precedes_files(head_count, head_date, first_files):
    """Returns whether a head can be in the missing first files of a chain. first_files has the first given file of each chain."""
    return any(
        head_count <= file.deletion_count and not any(file.created_at < other.created_at <= head_date for other in first_files) for file in first_files
    )


def count_lost_deletions(position, logs, state, pruner_heads, first_files, fetch_time):
    """Verifies that each head of the member at position is found, has expired or is lost."""
    first_count = max((file.deletion_count for file in first_files), default=0)
    last_count, lost_counts = max((count for count, _ in pruner_heads), default=0), []
    is_start_recent = any(file.deletion_count > 0 and state.is_recent(file.created_at) for file in first_files)
    for log in logs:
        for head in log.heads.get(position, []):
            if is_found(head, pruner_heads):
                continue
            date = log.compute_date(head.time)
            is_later = not precedes_files(head.deletion_count, date, first_files)
            is_recent = state.is_recent(date, log.identity[0]) or (is_later and fetch_time is not None and date >= fetch_time - RECENT_NANOSECONDS)
            require(
                not state.is_present(position) or not is_recent or state.is_accepted(position, date),
                state.describe_missing_log(
                    position,
                    f"node {position.hex()} has removed, shortened or forked its log: its files have the counts "
                    f"{first_count} to {last_count}, and lack the head with the count {head.deletion_count} in {log.path}",
                ),
            )
            if is_later:
                lost_counts.append(head.deletion_count)
            elif is_recent:
                is_start_recent = True
    later_count = max(lost_counts) - min(min(lost_counts) - 1, last_count) if lost_counts else 0
    return later_count + (first_count if is_start_recent else 0)


def verify_first_files(first_files, state):
    """Verifies that no present member lacks files that cannot have expired."""
    for (position, _), file in first_files.items():
        require(
            file.deletion_count == 0 or not state.is_present(position) or not state.is_recent(file.created_at),
            state.describe_missing_log(
                position,
                f"node {position.hex()} has removed, shortened or forked its log: "
                f"{file.path} is recent, and the {file.deletion_count} deletions before it are missing",
            ),
        )


def verify_witnesses(logs_by_identity, state):
    """Verifies that no present notary withholds a checkpoint that another has witnessed."""
    for log in logs_by_identity.values():
        for witness_time, position, checkpoint in log.witnesses:
            witnessed_log = logs_by_identity.get((checkpoint.notary, checkpoint.started_at))
            require(
                (witnessed_log and checkpoint in witnessed_log.checkpoints)
                or checkpoint.notary in log.network.revoked_notaries
                or not state.is_present(position)
                or not state.is_recent(log.compute_date(witness_time), log.identity[0])
                or state.is_accepted(position, log.compute_date(witness_time))
                or witness_time > log.last_checkpoint.time - log.network.departure_timeout,
                state.describe_missing_log(
                    position, f"notary {position.hex()} has withheld a network log: {log.path} has witnessed its checkpoint {checkpoint.size}"
                ),
            )


def verify_completeness(files, logs_by_identity, heads_by_pruner, running_notaries, unfetched, fetch_time, accepted_losses):
    """Verifies that nothing is withheld, and returns the number of lost deletions."""
    logs, state = logs_by_identity.values(), NetworkState(logs_by_identity, running_notaries, unfetched, accepted_losses)
    if not state.current_logs:
        reason = "the given files have no log of an unrevoked notary that was running during the last fetch"
        require(running_notaries is None, f"the audit cannot show that no log is withheld: {reason}")
        return 0
    first_files = {(file.pruner[1], file.chain): file for file in sorted(files, key=lambda file: -file.index)}
    lost_count = 0
    for position in sorted({position for log in logs for position in log.heads} | heads_by_pruner.keys()):
        heads_by_chain = heads_by_pruner[position]
        pruner_heads, starts = set().union(*heads_by_chain.values()), [first_files[position, chain] for chain in heads_by_chain]
        lost_count += count_lost_deletions(position, logs, state, pruner_heads, starts, fetch_time)
    verify_first_files(first_files, state)
    verify_witnesses(logs_by_identity, state)
    return lost_count


def find_head_time(log, batch, pruner_heads):
    """Returns the time of the first found head of log that includes batch, or None."""
    later_heads = (head for head in log.heads.get(batch.pruner, []) if head.deletion_count >= batch.deletion_count)
    return next((head.time for head in later_heads if is_found(head, pruner_heads)), None)


def is_confirmed_across_restart(log, cited_logs, batch, pruner_heads):
    """Returns whether the notary of log confirms batch, if log has its head and a proof cites a predecessor among cited_logs."""
    (notary, started_at), timeout = log.identity, log.network.departure_timeout
    earlier_logs = [other for other in cited_logs if other.identity[0] == notary and other.identity[1] < started_at]
    if not earlier_logs or (head_time := find_head_time(log, batch, pruner_heads)) is None:
        return False
    head_date, citations = log.compute_date(head_time), batch.intent.cited_by_prover.values()
    predecessors = [
        other
        for other in earlier_logs
        if head_date - 3 * timeout <= other.compute_end_date() <= started_at + timeout and any(cited & other.checkpoints for cited in citations)
    ]
    series = [*predecessors, log]
    cited_times = [(other, checkpoint.time) for other in series for cited in citations for checkpoint in cited & other.checkpoints]
    if not predecessors or len(cited_times) < len(citations):
        return False
    if any(other.is_stale(cited_time, head_date - other.identity[1]) for other, cited_time in cited_times):
        return False
    start_date = max(head_date - 3 * timeout, *(other.compute_date(cited_time) for other, cited_time in cited_times)) - timeout
    for other in series:
        period = max(start_date - other.identity[1], 0), head_date + timeout - other.identity[1]
        if all(other.may_count(member, *period) for member in batch.intent.group):
            nearer = other.find_nearer_members(batch.intent.group, batch.deleted_keys)
            if not any(other.must_count(member, keys, *period) for member, keys in nearer.items()):
                return True
    return False


def evaluate_group(log, batch, pruner_heads):
    """Returns whether log confirms the group of batch, and the omitted members with which it contradicts that group."""
    group, timeout = batch.intent.group, log.network.departure_timeout
    cited_by_proof = [cited & log.checkpoints for cited in batch.intent.cited_by_prover.values()]
    cited_times = [checkpoint.time for cited in cited_by_proof for checkpoint in cited]
    head_time = find_head_time(log, batch, pruner_heads)
    if not all(cited_by_proof) or head_time is None or not all(member in log.states for member in group):
        return False, []
    oldest_time, newest_time, end_time = min(cited_times), max(cited_times), log.last_checkpoint.time
    if log.is_stale(oldest_time, head_time):
        return False, []
    nearer = log.find_nearer_members(group, batch.deleted_keys)
    period = max(newest_time - timeout, head_time - 4 * timeout, 0), head_time + timeout
    if not any(log.must_count(member, keys, *period) for member, keys in nearer.items()):
        return all(log.may_count(member, *period) for member in group), []
    if end_time >= head_time + timeout:
        return False, [member for member, keys in nearer.items() if log.must_count(member, keys, oldest_time - timeout, end_time)]
    return False, []


def classify_batch(batch, logs, pruner_heads):
    """Returns the verdict of all logs on the group of batch, and the omitted members."""
    identities = {(checkpoint.notary, checkpoint.started_at) for cited in batch.intent.cited_by_prover.values() for checkpoint in cited}
    cited_logs = [logs[identity] for identity in identities if identity in logs]
    results = [evaluate_group(log, batch, pruner_heads) for log in cited_logs]
    omitted = sorted({member for _, members in results for member in members})
    later_results = (is_confirmed_across_restart(log, cited_logs, batch, pruner_heads) for log in logs.values())
    if any(is_confirmed for is_confirmed, _ in results) or any(later_results):
        return UNVERIFIED if omitted else VERIFIED, omitted
    return CONTRADICTED if omitted else UNVERIFIED, omitted


def verify_groups(files, logs, heads_by_pruner):
    """Returns the number of confirmed deletions by verdict, and the problems that make the logs invalid."""
    counts, problems = dict.fromkeys((VERIFIED, UNVERIFIED, CONTRADICTED), 0), []
    for batch in (batch for file in files for batch in file.batches):
        verdict, omitted = classify_batch(batch, logs, heads_by_pruner[batch.pruner][batch.chain])
        counts[verdict] += len(batch.deleted_keys)
        if verdict == CONTRADICTED:
            problems.append(f"{batch.location}: the group leaves out the nearer members [{' '.join(member.hex() for member in omitted)}]")
    return counts, problems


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
    files = sorted(entry for entry in entries if entry.suffix in (".log", ".netlog"))
    if entries and not files:
        raise InvalidLog(f"directory {path} has {len(entries)} entries but no *.log file")
    return files


def read_running_notaries(paths):
    """Returns the keys in the .running-notaries files of the directories among paths, or None if there is no such file."""
    files = [path / ".running-notaries" for path in paths if (path / ".running-notaries").exists()]
    lines = [line for file in files for line in file.read_text(errors="replace").split()]
    require(all(re.fullmatch("[0-9a-fA-F]{64}", line) for line in lines), ".running-notaries has a line that is not a public key")
    return set(map(bytes.fromhex, lines)) if files else None


def read_unfetched(paths):
    """Returns the hexadecimal positions in the .unfetched files of the directories among paths."""
    files = [path / ".unfetched" for path in paths if (path / ".unfetched").exists()]
    return {line for file in files for line in file.read_text(errors="replace").lower().split()}


def read_fetch_time(paths):
    """Returns the latest time, in nanoseconds, in the .fetched-at files of the directories among paths, or None if there is no such file."""
    texts = [(path / ".fetched-at").read_text(errors="replace").strip() for path in paths if (path / ".fetched-at").exists()]
    require(all(re.fullmatch("[0-9]+", text) and int(text) < 1 << 40 for text in texts), ".fetched-at is not a number of seconds")
    return max((int(text) * 10**9 for text in texts), default=None)


def read_accepted_losses(path):
    """Returns the latest date, in nanoseconds, of each position in the file path."""
    content, losses = path.read_bytes(), {}
    text = content.decode("utf-16" if content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig", errors="replace")
    for line in map(str.strip, re.split("[\r\n]", text)):
        if not line or line.startswith("#"):
            continue
        match = re.fullmatch(r"([0-9a-fA-F]{64})\s+([0-9]+)(?:\s+([0-9]+))?", line)
        if not match or max(map(int, match.groups("0")[1:])) >= 1 << 40:
            raise ValueError(f"accepted loss {line[:100]!r} is malformed, expected a position, seconds since the Unix epoch and optionally a count")
        position = bytes.fromhex(match[1])
        losses[position] = max(losses.get(position, 0), int(match[2]) * 10**9)
    return losses


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", required=True, type=pathlib.Path, help="the network file")
    parser.add_argument("--gateway", help="also fetch the records from this URL and recompute the digests")
    parser.add_argument("--retry-timeout", type=float, default=120, metavar="SECONDS", help="for how long to retry one record (default: 120)")
    parser.add_argument("--strict", action="store_true", help="also fail if a deletion is lost or unconfirmed, or its group is unverified")
    parser.add_argument("--accept-losses", type=pathlib.Path, metavar="FILE", help="count the losses in FILE instead of failing; --strict ignores it")
    parser.add_argument("--json", action="store_true", help="print the counts as JSON, also if a group makes the logs invalid")
    parser.add_argument("paths", nargs="+", type=pathlib.Path, metavar="PATH", help="a log file or a directory of them")
    arguments = parser.parse_args()
    if arguments.gateway == "":
        parser.error("--gateway is empty, expected a URL")
    try:
        network, paths = Network(arguments.network), [file for path in arguments.paths for file in list_files(path)]
        running_notaries, fetch_time = read_running_notaries(arguments.paths), read_fetch_time(arguments.paths)
        accepted_losses = read_accepted_losses(arguments.accept_losses) if arguments.accept_losses else {}
        # A running notary records further heads, which prune logs that were read before its log would lack.
        copies = [NetworkLog(path, network) for path in paths if path.suffix == ".netlog"]
        # A running member may have started a file since the first listing.
        paths = [file for path in arguments.paths for file in list_files(path)]
        files = verify_chains([LogFile(path, network.authority, network.ring_count) for path in paths if path.suffix != ".netlog"])
        logs = select_network_logs(copies, files, network)
        heads_by_pruner = collect_heads(files)
        unfetched = read_unfetched(arguments.paths)
        lost_count = verify_completeness(files, logs, heads_by_pruner, running_notaries, unfetched, fetch_time, {} if arguments.strict else accepted_losses)
        group_counts, problems = verify_groups(files, logs, heads_by_pruner)
        confirmed = [deletion for file in files for deletion in file.deletions]
        unconfirmed = [deletion for file in files for deletion in file.list_unconfirmed()]
        if arguments.strict and (not logs or group_counts[UNVERIFIED] or unconfirmed or lost_count):
            problems.append(
                f"{group_counts[UNVERIFIED]} deletions have an unverified group, {len(unconfirmed)} are unconfirmed and at least {lost_count} lost, "
                f"with {len(logs)} network logs; --strict expects no such deletion, and a network log"
            )
        if arguments.json:
            counts = {f"{verdict}_group_count": count for verdict, count in group_counts.items()}
            print(json.dumps({"deletion_count": len(confirmed), **counts, "lost_deletion_count": lost_count, "completeness_checked": bool(logs)}))
        if problems:
            raise InvalidLog(problems[0])
        if arguments.gateway:
            for nonce, pair in confirmed + unconfirmed:
                verify_digest(arguments.gateway, nonce, pair, arguments.retry_timeout)
    except InvalidLog as error:
        sys.exit(f"invalid: {error}")
    except GatewayUnavailable as error:
        parser.exit(2, f"no verdict: {error}\n")
    except (OSError, ValueError, KeyError, TypeError) as error:
        parser.error(f"cannot read the network file or a log: {error!r}")
    if not arguments.json:
        print(f"valid: {len(files)} files, {len(confirmed)} confirmed and {len(unconfirmed)} unconfirmed deletions")
        lost = f"at least {lost_count}" if lost_count else "0"
        print(f"{len(logs)} network logs: {group_counts[VERIFIED]} deletions verified, {group_counts[UNVERIFIED]} unverified and {lost} lost")
        if not logs:
            print("notice: without network logs, only the given entries were checked, and not whether any are missing", file=sys.stderr)


if __name__ == "__main__":
    main()
