"""The vectors that Go makes."""

import json
from collections.abc import Callable
from functools import partial
from math import inf
from typing import Any
from unittest import TestCase

from tidewater import Delay, Entry, Genesis, Key, Page, TidewaterError, verify_never, verify_receipt
from tidewater import _frames as frames
from tidewater._account import open_account_page
from tidewater._bundle import NO_ID, call_id, expiry_of, sign_bundle
from tidewater._bytes import Reader
from tidewater._certificate import parse_certificate
from tidewater._errors import CODES, code_of
from tidewater._genesis import Committee
from tidewater._json import Value
from tidewater._never import Statement, assemble, shortfall
from tidewater._page import note_edition, open_page, open_receipts
from tidewater._tree import fold_path, fold_proof
from tidewater._unit import Unit, read_bundle, read_transaction, verify_call

from .support import shared

VECTORS, BUNDLES, NEVER, SETTLED = (shared(f"testdata/{name}.json") for name in ("vectors", "bundles", "never", "settled"))
GENESIS = Genesis(json.dumps(VECTORS["genesis"]))
unhex = bytes.fromhex
SERVER = {frame["kind"]: unhex(frame["bytes"]) for frame in VECTORS["server_frames"]}


def settled_of(vector: dict[str, int]) -> float:
    return 0 if vector["code"] == 1 else vector["settled_ms"] + vector["code"] / 64


def verdict(check: Callable[..., object], *arguments: object) -> str:
    try:
        check(*arguments)
    except TidewaterError as error:
        return error.code
    return "valid"


def check_unit(read: Callable[[Genesis, Reader], Unit], data: bytes) -> Unit:
    reader = Reader(data)
    unit = read(GENESIS, reader)
    reader.finish()
    unit.check_signatures()
    return unit


def decode(data: bytes, certificate: bytes = SERVER["Certificate"]) -> Any:
    decoder = frames.Decoder()
    decoder.decode(certificate)
    return decoder.decode(data)


def entry_of(fields: Any) -> Entry:
    return Entry(fields["position"], fields["batch"], int(fields["time"]), unhex(fields["id"]), unhex(fields["ref"]))


class Everything:
    def __contains__(self, _: object) -> bool:
        return True


def open_frame(vector: Any, data: bytes) -> list[Entry]:
    frame = decode(data, unhex(BUNDLES["certificate"]))
    if frame.kind == frames.Kind.BUNDLE_RECEIPTS:
        return [receipt.entry for receipt in open_receipts(GENESIS, frame, Everything())]
    return [entry for entry, _ in open_page(GENESIS, frame, int(vector["bytes"][2:18], 16)).entries]


class VectorTest(TestCase):
    def test_every_section_is_known(self) -> None:
        self.assertEqual(
            [" ".join(file) for file in (VECTORS, BUNDLES, NEVER, SETTLED)],
            [
                "genesis network transactions invalid_transactions signatures leaves roots statement receipts invalid_receipts "
                "client_frames server_frames advised_frames tallies invalid_advice codes epochs",
                "bundles invalid_headers invalid_bundles entries receipt certificate frames call_proofs submits",
                "frames proofs",
                "entries certificates caught_up",
            ],
        )

    def test_the_network_id_with_and_without_defaults(self) -> None:
        for change in ({}, {"leaders": None, "params": {"hold_ms": 0}}):
            self.assertEqual(Genesis(json.dumps(VECTORS["genesis"] | change)).network.hex(), VECTORS["network"])

    def test_a_faulty_genesis_is_refused_by_name(self) -> None:
        first, *others = VECTORS["genesis"]["operators"]
        changes: list[tuple[Any, str]] = [
            ({"version": 2}, "version 2"),
            ({"leader": []}, 'unknown field "leader"'),
            ({"params": {"tick": 1}}, 'unknown field "tick"'),
            ({"params": {"hold_ms": 400}}, "deadline_ms"),
            ({"params": {"max_payload": 1.5}}, "max_payload"),
            ({"epoch": True}, "epoch"),
            ({"leaders": [0, 1, 2, 3, 3]}, "leaders"),
            ({"operators": others}, r"4f\+1"),
            *(({"operators": [first | {"key": key}, *others]}, "key") for key in (others[0]["key"], "01".ljust(64, "0"), "zz")),
        ]
        for change, message in changes:
            self.assertRaisesRegex(TidewaterError, message, Genesis, json.dumps(VECTORS["genesis"] | change))
        for text in ("{", "]", "", '"', b"\xff", json.dumps(VECTORS["genesis"]) + "}", json.dumps(VECTORS["genesis"]) + "[" * 100):
            self.assertEqual(verdict(Genesis, text), "malformed")

    def test_transactions_of_format_1(self) -> None:
        for vector in VECTORS["transactions"]:
            unit = check_unit(read_transaction, unhex(vector["transaction"]))
            call = (unhex(vector["account"]), int(vector["nonce"]), unhex(vector["payload"]), vector["expiry_ms"])
            self.assertEqual((unit.id.hex(), unit.ref.hex(), unit.calls), (vector["id"], vector["ref"], [call]))
        for vector in VECTORS["invalid_transactions"]:
            self.assertEqual(verdict(check_unit, read_transaction, unhex(vector["transaction"])), vector["code"])

    def test_the_signature_rule(self) -> None:
        for vector in VECTORS["signatures"]:
            got = verdict(check_unit, read_transaction, unhex(vector["transaction"]))
            self.assertEqual(got, "valid" if vector["valid"] else "bad_signature", vector["name"])

    def test_the_roots_of_the_tree_and_every_path(self) -> None:
        leaves = [unhex(leaf) for leaf in VECTORS["leaves"]]
        for size in range(1, len(leaves) + 1):
            root, paths = fold_proof(range(size), leaves, size, [])
            self.assertEqual({root, *(fold_path(at, leaves[at], size, path) for at, path in enumerate(paths))}, {unhex(VECTORS["roots"][size])})
        for positions in ([], [1, 0], [0, 0], [0, 1, 1], [0, 1, 2]):
            self.assertEqual(verdict(fold_proof, positions, leaves, 2, []), "bad_proof")

    def test_receipts(self) -> None:
        for vector in [*VECTORS["receipts"], BUNDLES["receipt"]]:
            self.assertEqual(json.loads(verify_receipt(GENESIS, json.dumps(vector), unhex(vector["entry"]["id"])).to_json()), vector)
            self.assertEqual(verdict(verify_receipt, GENESIS, json.dumps(vector), NO_ID), "bad_proof")
        for vector in VECTORS["invalid_receipts"]:
            self.assertEqual(verdict(verify_receipt, GENESIS, json.dumps(vector["receipt"])), "bad_proof", vector["name"])

    def test_texts_of_a_receipt(self) -> None:
        text = json.dumps(VECTORS["receipts"][0], separators=(",", ":"))
        for vector in shared("testdata/receipt-texts.json"):
            new = vector["new"].replace("FILL", "".join(part * count for part, count in vector.get("fill", [])))
            got = verdict(verify_receipt, GENESIS, text.replace(vector["old"], new, 1))
            self.assertEqual(got, "valid" if vector["valid"] else "malformed", vector["name"])

    def test_handovers(self) -> None:
        epochs = VECTORS["epochs"]
        genesis = Genesis(json.dumps(epochs["genesis"]))
        self.assertEqual(verdict(verify_receipt, genesis, json.dumps(epochs["receipts"][1])), "unknown_committee")
        self.assertEqual(verdict(genesis.learn, Value(epochs["handovers"][1], "it")), "unknown_committee")
        genesis = Genesis(json.dumps(epochs["genesis"] | {"handovers": epochs["handovers"]}))
        self.assertEqual({verdict(verify_receipt, genesis, json.dumps(receipt)) for receipt in epochs["receipts"]}, {"valid"})
        self.assertEqual(verdict(genesis.learn, Value(epochs["forged"], "it")), "bad_proof")
        self.assertEqual(verdict(verify_receipt, genesis, json.dumps(epochs["past_the_seam"])), "bad_proof")
        at_the_seam = parse_certificate(Value(epochs["handovers"][0]["certificate"], "it"))
        self.assertEqual(verdict(genesis.check_certificate, at_the_seam), "valid")

    def test_retired_keys_cannot_contradict_a_handover(self) -> None:
        epochs = VECTORS["epochs"]
        genesis = Genesis(json.dumps(epochs["genesis"] | {"handovers": epochs["handovers"]}))
        with self.subTest("receipts"):
            self.assertEqual({verdict(verify_receipt, genesis, json.dumps(receipt)) for receipt in epochs["contradictions"]}, {"bad_proof"})
        for vector in epochs["nevers"]:
            self.assertEqual(verdict(verify_never, genesis, json.dumps(vector["proof"])) == "valid", vector["valid"], vector["name"])

    def test_statements_that_nodes_give_now_count_only_if_their_keys_are_in_use(self) -> None:
        epochs = VECTORS["epochs"]
        genesis = Genesis(json.dumps(epochs["genesis"] | {"handovers": epochs["handovers"]}))
        saved = [verify_never(genesis, json.dumps(vector["proof"])) for vector in epochs["nevers"]]
        proved = [assemble(genesis, proof.id, proof.statements[0].epoch, proof.statements) is not None for proof in saved]
        self.assertEqual(proved, [False, False, True, True])

    def test_frames(self) -> None:
        sent = {frame["kind"]: frame for frame in VECTORS["client_frames"]}
        self.assertEqual(frames.watch_frame([unhex(id) for id in sent["Watch"]["fields"]["IDs"]]).hex(), sent["Watch"]["bytes"])
        self.assertEqual(frames.follow_frame(sent["Follow"]["fields"]["From"]).hex(), sent["Follow"]["bytes"])
        for vector in BUNDLES["submits"]:
            if not vector["forward"]:
                self.assertEqual(frames.submit_frame(unhex(BUNDLES["bundles"][0]["bytes"]), vector["receipts"]).hex(), vector["bytes"])
        checks: dict[str, Callable[[Any, Any], tuple[object, object]]] = {
            "Hello": lambda got, want: (got, frames.Hello(want["Version"], unhex(want["Network"]))),
            "Head": lambda got, want: (
                got,
                frames.Head(want["Height"], want["Size"], int(want["Time"]) / 10_000, int(want["Clock"]) / 10_000, want["Ready"]),
            ),
            "Certificate": lambda got, _: (got, None),
            "Receipts": lambda got, _: ([json.loads(it.to_json()) for it in open_receipts(GENESIS, got, Everything())], VECTORS["receipts"]),
            "Page": lambda got, want: ([entry for entry, _ in open_page(GENESIS, got, 1).entries], list(map(entry_of, want["entries"]))),
            "Refusals": lambda got, want: (got.items, [(unhex(item["ID"]), item["Code"]) for item in want["Items"]]),
            "Advice": lambda got, want: (round(got.rate, 3), round(want["Rate"] or inf, 3)),
            "Allowance": lambda got, want: (got, frames.Allowance(want["Rate"])),
            "Cutback": lambda got, _: (got, None),
            "Tally": lambda got, want: (got.submits, want["Submits"]),
            "Late": lambda got, want: ([id.hex() for id in got.ids], want["IDs"]),
            "Error": lambda got, want: (got.code, want["code"]),
        }
        for vector in VECTORS["server_frames"] + VECTORS["advised_frames"] + VECTORS["tallies"]:
            self.assertEqual(*checks[vector["kind"]](decode(unhex(vector["bytes"])), vector["fields"]))
        self.assertEqual({verdict(decode, unhex(frame)) for frame in VECTORS["invalid_advice"] if not frame.startswith("8e")}, {"malformed"})
        self.assertEqual({verdict(open_page, GENESIS, decode(SERVER["Page"]), start) for start in (0, 2)}, {"bad_proof"})
        self.assertEqual(verdict(frames.Decoder().decode, SERVER["Page"]), "malformed")

    def test_codes(self) -> None:
        self.assertEqual([code_of(code["number"]) for code in VECTORS["codes"]], [code["name"] for code in VECTORS["codes"]])
        self.assertEqual(code_of(len(CODES)), "unknown")

    def test_bundles(self) -> None:
        for vector in BUNDLES["bundles"]:
            calls = [(Key(unhex(call["seed"])), int(call["nonce"]), unhex(call["payload"])) for call in vector["calls"]]
            id, data = sign_bundle(GENESIS, calls, vector["expiry_ms"], unhex(vector.get("after", NO_ID.hex())))
            self.assertEqual(data.hex(), vector["bytes"])
            self.assertEqual([call_id(id, index).hex() for index in range(len(calls))], [call["id"] for call in vector["calls"]])
            self.assertEqual(check_unit(read_bundle, data).calls, [(key.public, *rest, vector["expiry_ms"]) for key, *rest in calls])
        for vector in BUNDLES["invalid_headers"] + BUNDLES["invalid_bundles"]:
            self.assertEqual(verdict(check_unit, read_bundle, unhex(vector["bytes"])), vector["verdict"], vector["name"])
        for vector in BUNDLES["frames"]:
            self.assertEqual(verdict(open_frame, vector, unhex(vector["bytes"])), vector["verdict"], vector["name"])
            if vector["verdict"] == "valid":
                self.assertEqual(open_frame(vector, unhex(vector["bytes"])), [entry_of(BUNDLES["entries"][at]) for at in vector["positions"]])

    def test_proofs_of_calls(self) -> None:
        for vector in BUNDLES["call_proofs"]:
            entry = entry_of(BUNDLES["entries"][vector["positions"][0]])
            self.assertEqual(verdict(verify_call, GENESIS, unhex(vector["bytes"]), entry), vector["verdict"], vector["name"])

    def test_a_false_page_of_an_account_is_refused(self) -> None:
        at = BUNDLES["receipt"]["entry"]["position"]
        found = {"receipt": BUNDLES["receipt"], "call": BUNDLES["call_proofs"][at]["bytes"]}
        swapped = {"receipt": BUNDLES["receipt"], "transaction": VECTORS["transactions"][0]["transaction"]}
        account = unhex(found["call"])[90:122]

        def judge(calls: list[Any], account: bytes, start: int, end: int) -> str:
            return verdict(open_account_page, GENESIS, Value({"calls": calls, "next": end}, "it"), account, start)

        self.assertEqual(judge([found], account, at, at + 1), "valid")
        self.assertEqual(judge([found], bytes(32), at, at + 1), "bad_proof")
        self.assertEqual(judge([found, found], account, at, at + 1), "bad_proof")
        self.assertEqual(judge([found], account, at + 1, at + 2), "bad_proof")
        self.assertEqual(judge([found], account, at, at), "bad_proof")
        self.assertEqual(judge([swapped], unhex(swapped["transaction"])[10:42], at, at + 1), "bad_proof")

    def test_any_changed_byte_or_cut_is_refused_with_a_code(self) -> None:
        named = {vector["name"]: (unhex(vector["bytes"]), partial(open_frame, vector)) for vector in BUNDLES["frames"]}
        cases: list[tuple[bytes, Callable[[bytes], object]]] = [
            (SERVER["Page"], lambda data: open_page(GENESIS, decode(data), 1)),
            (SERVER["Certificate"], lambda data: open_page(GENESIS, decode(SERVER["Page"], data), 1)),
            (unhex(BUNDLES["bundles"][1]["bytes"]), partial(check_unit, read_bundle)),
            (unhex(NEVER["frames"][0]), lambda data: decode(data).check(GENESIS)),
            (unhex(BUNDLES["call_proofs"][3]["bytes"]), lambda data: verify_call(GENESIS, data, entry_of(BUNDLES["entries"][3]))),
            named["a page inside a bundle"],
            named["receipts of two bundles"],
        ]
        for case, (data, check) in enumerate(cases):
            self.assertEqual([verdict(check, data), verdict(check, data + b"\0")], ["valid", "malformed"])
            for at in range(1, len(data)):
                for damaged in (data[:at], *(data[:at] + bytes([data[at] ^ flip]) + data[at + 1 :] for flip in (1, 255))):
                    self.assertNotEqual(verdict(check, damaged), "valid", (case, at))

    def test_proofs_of_never(self) -> None:
        for vector in NEVER["proofs"]:
            self.assertEqual(verdict(verify_never, GENESIS, json.dumps(vector["proof"])) == "valid", vector["valid"], vector["name"])
        proof = verify_never(GENESIS, json.dumps(NEVER["proofs"][0]["proof"]))
        statements: list[Statement] = [decode(unhex(frame)) for frame in NEVER["frames"]]
        self.assertEqual((json.loads(proof.to_json()), proof.statements), (NEVER["proofs"][0]["proof"], statements))
        self.assertEqual(verdict(verify_never, GENESIS, proof.to_json(), NO_ID), "bad_proof")

    def test_trap_retired_keys_cannot_deny_a_later_call(self) -> None:
        proof = verify_never(GENESIS, json.dumps(NEVER["proofs"][0]["proof"]))
        for after_expiry in (0, 1):
            genesis = Genesis(json.dumps(VECTORS["genesis"]))
            seam = decode(SERVER["Page"]).certificate._replace(time=expiry_of(proof.id) * 10_000 + after_expiry)
            genesis.committees.append(Committee(genesis.committees[0].keys, [], seam))
            self.assertEqual(shortfall(genesis, proof) is None, after_expiry > 0)

    def test_settled_times(self) -> None:
        for vector in SETTLED["entries"]:
            self.assertEqual(Entry(0, 0, int(vector["time"]), b"", b"").settled_ms, settled_of(vector))
        for vector in SETTLED["certificates"]:
            frame = decode(unhex(SETTLED["caught_up"]), unhex(vector["frame"]))
            self.assertEqual(open_page(GENESIS, frame, vector["size"]).settled_ms, settled_of(vector))
            self.assertEqual(verdict(open_page, GENESIS, frame, vector["size"] - 1), "bad_proof")
            self.assertEqual(Page([], vector["size"] - 1, frame.certificate).settled_ms, 0)

    def test_only_an_entry_of_edition_8_holds_takers(self) -> None:
        held = next(vector for vector in SETTLED["entries"] if vector["code"] > 1)
        blocks = [
            (decode(unhex(SETTLED["caught_up"]), unhex(vector["frame"])).certificate, vector["edition_8"]) for vector in SETTLED["certificates"]
        ]
        for seam, first_holds in blocks:
            genesis = Genesis(json.dumps(VECTORS["genesis"]))
            genesis.committees.append(Committee(genesis.committees[0].keys, [], seam))
            for certificate, second_holds in blocks:
                for position, holds in (seam.size - 1, first_holds), (seam.size, second_holds):
                    entry = Entry(position, 0, int(held["time"]), b"", b"")
                    noted = note_edition(genesis, entry, certificate)
                    self.assertEqual((noted, noted.settled_ms), (entry, settled_of(held) if holds else held["settled_ms"]))

    def test_a_limited_time_ends_the_same_delays_as_in_go(self) -> None:
        for vector in SETTLED["entries"] + SETTLED["certificates"]:
            for length in {max(vector["longest_ms"], 0), vector["longest_ms"] + 1} if vector["settled_ms"] else ():
                due = Delay(length, [((vector["settled_ms"] - 3_600_000) * 10_000, "taker")]).due(settled_of(vector))
                self.assertEqual(list(due), ["taker"] if length <= vector["longest_ms"] else [])

    def test_a_delay_gives_each_item_once_its_length_is_settled(self) -> None:
        delay: Delay[str] = Delay(200)
        for item, time in (("a", 0), ("b", 1), ("c", 10_000), ("d", 50_000)):
            delay.add(Entry(0, 0, time, b"", b""), item)
        self.assertEqual([list(delay.due(settled)) for settled in (0, 199, 200, 200, 201)], [[], [], ["a"], [], ["b", "c"]])
        self.assertEqual(list(Delay(200, delay.held).due(205)), ["d"])
