// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Ed25519} from "./Ed25519.sol";
import {Wire} from "./Wire.sol";

/// Verifies what one Tidewater network signs. UNAUDITED.
///
/// It has no owner and holds no funds. Every check reverts with its reason, or returns what was proved.
/// Arguments are in the binary forms of docs/wire-format.md, which `tidewater-evm encode` makes from JSON.
contract TidewaterVerifier {
    using Wire for bytes;

    /// What a certificate proves. Times count 100 ns from 1970.
    struct Commit {
        uint64 epoch;
        uint64 viewNumber;
        bytes32 blockHash;
        uint64 height;
        uint64 size;
        bytes32 root;
        uint64 batches;
        uint64 time;
        uint64 floor;
        bytes32 checkpoint;
    }

    struct Entry {
        uint64 position;
        uint64 batch;
        uint64 time;
        bytes32 id;
        bytes32 ref;
    }

    struct Call {
        bytes32 account;
        uint64 nonce;
        bytes payload;
    }

    struct Committee {
        mapping(uint256 operator => bytes32) keys;
        // Where it handed over, if it has.
        Commit last;
    }

    uint8 private constant PREPARE = 2;
    uint8 private constant COMMIT = 3;

    uint256 private constant PREPARE_SIZE = 48;
    uint256 private constant COMMIT_SIZE = 144;
    uint256 private constant VOTE_SIZE = 65;
    uint256 private constant VOTES_AT_ONCE = 32;
    uint256 private constant ENTRY_SIZE = 88;
    uint256 private constant HEADER_SIZE = 88;
    uint256 private constant PARAMETERS_SIZE = 20;

    /// The network ID. Compare it with your genesis before you trust a deployed verifier.
    bytes32 public immutable network;
    uint256 public immutable operators;
    uint64 public immutable firstEpoch;
    /// The latest epoch whose committee this contract knows.
    uint64 public epoch;
    mapping(uint64 epoch => Committee) private committees;
    // A bit for each operator whose vote recordVotes has checked.
    mapping(bytes32 commitHash => uint256) private recorded;

    event HandedOver(uint64 indexed epoch, uint64 height, uint64 size);

    /// @param genesis What the network ID hashes, after its tag. It must come from a valid genesis file.
    constructor(bytes memory genesis) {
        network = sha256(abi.encodePacked(bytes16("tidewater1:net"), genesis));
        uint256 offset = 4 + uint32(bytes4(load(genesis, 0)));
        epoch = firstEpoch = uint64(bytes8(load(genesis, offset)));
        operators = uint8(bytes1(load(genesis, offset + 8)));
        require(operators >= 5 && operators <= 125 && operators % 4 == 1, "a network has 4f+1 operators, from 5 to 125");
        offset += 9;
        for (uint256 i = 0; i < operators; i++) {
            offset += 4 + uint32(bytes4(load(genesis, offset)));
            committees[epoch].keys[i] = load(genesis, offset);
            offset += 32;
        }
        require(genesis.length == offset + operators + PARAMETERS_SIZE, "the genesis has the wrong length");
    }

    /// Learns the next epoch's committee, for good. Anyone may call it. Until someone does, this contract
    /// refuses the new committee's certificates, and believes whatever a quorum of the old keys signs.
    /// It takes that quorum's word that the new keys and parameters are sound.
    /// @param handover The committee as its hash covers it after the tag, the handover's block, and the certificate.
    function handOver(bytes calldata handover) external {
        require(handover.word(0) == network, "the handover is for another network");
        require(handover.number(32, 8) == epoch + 1, "the handover is not for the next epoch");
        require(handover.number(40, 1) == operators, "the handover changes the number of operators");
        bytes32[] memory keys = new bytes32[](operators);
        uint256 offset = 41;
        for (uint256 i = 0; i < operators; i++) {
            offset = handover.skipText(offset);
            keys[i] = handover.word(offset);
            offset = handover.skipText(handover.skipText(offset + 32));
        }
        offset += operators + PARAMETERS_SIZE;
        bytes32 next = sha256(abi.encodePacked(bytes16("tidewater1:next"), handover.field(0, offset)));
        bytes32 seam = sha256(abi.encodePacked(bytes16("tidewater1:seam"), handover.word(offset), next));
        Commit memory commit = verifyCertificate(handover[offset + 32:]);
        require(commit.epoch == epoch && commit.blockHash == seam, "the certificate does not name this committee");

        committees[epoch].last = commit;
        epoch++;
        for (uint256 i = 0; i < operators; i++) committees[epoch].keys[i] = keys[i];
        emit HandedOver(epoch, commit.height, commit.size);
    }

    /// Checks that a quorum made a block final. A quorum of retired keys can still forge a certificate below
    /// its last size. To rule that out, also require that the result's epoch equals `epoch()`.
    function verifyCertificate(bytes calldata certificate) public view returns (Commit memory commit) {
        commit = Commit({
            epoch: epochOf(certificate),
            viewNumber: certificate.number(0, 8),
            blockHash: certificate.word(8),
            height: certificate.number(40, 8),
            size: certificate.number(48, 8),
            root: certificate.word(56),
            batches: certificate.number(88, 8),
            time: certificate.number(96, 8),
            floor: certificate.number(104, 8),
            checkpoint: certificate.word(112)
        });
        require(commit.epoch == epoch || mayLeadTo(commit, committees[commit.epoch].last), "the committee had already handed over");
        (bytes calldata message, bytes calldata votes) = splitVotes(certificate, COMMIT_SIZE);
        require(votes.length / VOTE_SIZE > 2 * operators / 3, "the votes are fewer than a quorum");
        (uint256 seen, uint256 checked) = (0, recorded[keccak256(message)]);
        for (; votes.length > 0; votes = votes[VOTE_SIZE:]) {
            uint256 voter = 1 << uint8(votes[0]);
            require(seen & voter == 0, "an operator votes twice");
            seen |= voter;
            if (checked & voter == 0) checkVote(COMMIT, message, votes[:VOTE_SIZE]);
        }
    }

    /// Checks the next VOTES_AT_ONCE of a certificate's votes, so that later calls need not. Anyone may call it.
    /// The votes of a large committee cost more gas than one transaction may use.
    function recordVotes(bytes calldata certificate) external {
        (bytes calldata message, bytes calldata votes) = splitVotes(certificate, COMMIT_SIZE);
        uint256 checked = recorded[keccak256(message)];
        for (uint256 count = 0; votes.length > 0 && count < VOTES_AT_ONCE; votes = votes[VOTE_SIZE:]) {
            uint256 voter = 1 << uint8(votes[0]);
            if (checked & voter != 0) continue;
            checkVote(COMMIT, message, votes[:VOTE_SIZE]);
            checked |= voter;
            count++;
        }
        recorded[keccak256(message)] = checked;
    }

    /// Checks a receipt of either format.
    /// @param proof The entry, and then the hashes of its path with no count.
    function verifyReceipt(bytes calldata proof, bytes calldata certificate) public view returns (Entry memory) {
        Commit memory commit = verifyCertificate(certificate);
        return verifyEntry(proof, commit.size, commit.root);
    }

    /// The cheap half of verifyReceipt, for a caller that has stored a size and root from verifyCertificate.
    /// With any other root it proves nothing.
    function verifyEntry(bytes calldata proof, uint64 size, bytes32 root) public pure returns (Entry memory entry) {
        entry = Entry(proof.number(0, 8), proof.number(8, 8), proof.number(16, 8), proof.word(24), proof.word(56));
        bytes32 leaf = sha256(abi.encodePacked(uint8(0), proof[:ENTRY_SIZE]));
        require(Wire.climb(proof[ENTRY_SIZE:], leaf, entry.position, size) == root, "the path does not lead to the root");
    }

    /// Checks a receipt, what took its position, and that the account signed that.
    /// @param body A format 1 transaction, or one call of a bundle as an HTTP lookup returns it.
    function verifyCall(bytes calldata proof, bytes calldata certificate, bytes calldata body)
        external
        view
        returns (Entry memory entry, Call memory call)
    {
        entry = verifyReceipt(proof, certificate);
        call = entry.id[0] < 0x80 ? checkTransaction(entry, body) : checkBundledCall(entry, body);
    }

    /// Proves a fault: an operator prepared two blocks for one view and height. Honest software on a sound
    /// disk never does, whatever the others do. A fault has many proofs, so punish a key once, not a proof.
    /// @param first `view:u64, height:u64, block`, then votes as in a certificate. Only the operator's is checked.
    /// @return The epoch of the votes, and the key that signed them.
    function verifyDoublePrepare(uint8 operator, bytes calldata first, bytes calldata second)
        external
        view
        returns (uint64, bytes32)
    {
        require(first.number(8, 8) == second.number(8, 8), "the votes are for different heights");
        return checkConflict(PREPARE, PREPARE_SIZE, operator, first, second);
    }

    /// Like verifyDoublePrepare, for two different commits of one view and height. Commits of different views
    /// are never a fault, since a new view may replace a block that was not yet final.
    /// @param first A certificate, which needs no quorum. Only the operator's vote is checked.
    function verifyDoubleCommit(uint8 operator, bytes calldata first, bytes calldata second)
        external
        view
        returns (uint64, bytes32)
    {
        require(first.number(40, 8) == second.number(40, 8), "the votes are for different heights");
        return checkConflict(COMMIT, COMMIT_SIZE, operator, first, second);
    }

    /// Checks any Ed25519 signature by the network's rule.
    function verifySignature(bytes32 key, bytes memory message, bytes calldata signature) public view {
        signature.endsAt(64);
        require(Ed25519.verify(key, message, signature.word(0), signature.word(32)), "a signature does not match");
    }

    function keyOf(uint64 inEpoch, uint8 operator) public view returns (bytes32) {
        require(inEpoch >= firstEpoch && inEpoch <= epoch && operator < operators, "there is no such operator");
        return committees[inEpoch].keys[operator];
    }

    /// Whether a result can be in one history with the last of its epoch.
    function mayLeadTo(Commit memory commit, Commit storage end) private view returns (bool) {
        bool sameFeed = commit.size == end.size && commit.root == end.root;
        if (commit.height == end.height) {
            return sameFeed && commit.batches == end.batches && commit.time == end.time && commit.floor == end.floor
                && commit.checkpoint == end.checkpoint;
        }
        return commit.height < end.height && commit.time <= end.time && commit.batches <= end.batches
            && (commit.size < end.size || sameFeed);
    }

    function checkConflict(uint8 purpose, uint256 size, uint8 operator, bytes calldata first, bytes calldata second)
        private
        view
        returns (uint64, bytes32)
    {
        require(first.number(0, 8) == second.number(0, 8), "the votes are for different views");
        require(keccak256(first.field(0, size)) != keccak256(second.field(0, size)), "the votes agree");
        checkVoteOf(purpose, size, operator, first);
        checkVoteOf(purpose, size, operator, second);
        return (epochOf(first), keyOf(epochOf(first), operator));
    }

    function checkVoteOf(uint8 purpose, uint256 size, uint8 operator, bytes calldata signed) private view {
        (bytes calldata message, bytes calldata votes) = splitVotes(signed, size);
        while (votes.length > 0 && uint8(votes[0]) != operator) votes = votes[VOTE_SIZE:];
        require(votes.length > 0, "the operator's vote is missing");
        checkVote(purpose, message, votes[:VOTE_SIZE]);
    }

    function checkVote(uint8 purpose, bytes calldata message, bytes calldata vote) private view {
        uint64 inEpoch = epochOf(message);
        bytes memory statement = abi.encodePacked(bytes16("tidewater1:op"), purpose, network, inEpoch, message);
        verifySignature(keyOf(inEpoch, uint8(vote[0])), statement, vote[1:]);
    }

    /// Returns the epoch of a message that begins with its view.
    function epochOf(bytes calldata message) private view returns (uint64 found) {
        found = firstEpoch + (message.number(0, 8) >> 40);
        require(found <= epoch, "the committee is unknown: call handOver first");
    }

    function splitVotes(bytes calldata signed, uint256 size) private pure returns (bytes calldata, bytes calldata) {
        signed.endsAt(size + 1 + signed.number(size, 1) * VOTE_SIZE);
        return (signed[:size], signed[size + 1:]);
    }

    // The next two skip the checks that operators make before ordering, since the certified ID covers those fields.

    function checkTransaction(Entry memory entry, bytes calldata body) private view returns (Call memory) {
        uint256 end = body.skipText(56);
        body.endsAt(end + 64);
        bytes6 expiry = bytes6(body[50:56]);
        bytes32 id = Wire.name(expiry, abi.encodePacked(bytes16("tidewater1:id"), network, body[:end]));
        bytes32 ref = Wire.name(expiry, abi.encodePacked(bytes16("tidewater1:ref"), id, body[end:]));
        require(id == entry.id && ref == entry.ref, "the body is not the entry's");
        verifySignature(body.word(10), abi.encodePacked(bytes16("tidewater1:tx"), network, id), body[end:]);
        return Call(body.word(10), body.number(42, 8), body[60:end]);
    }

    function checkBundledCall(Entry memory entry, bytes calldata body) private view returns (Call memory call) {
        bytes calldata header = body.field(0, HEADER_SIZE);
        body = body[HEADER_SIZE:];
        uint16 index = uint16(body.number(0, 2));
        uint256 end = body.skipText(42);
        body.endsAt(end + 68 + 32 * body.number(end + 64, 4));
        call = Call(body.word(2), body.number(34, 8), body[46:end]);

        bytes6 expiry = bytes6(header[10:16]) | 0x800000000000;
        bytes32 bundle = Wire.name(expiry, abi.encodePacked(bytes16("tidewater1:id2"), header));
        bytes32 id = index == 0 ? bundle : Wire.name(expiry, abi.encodePacked(bytes16("tidewater1:call"), bundle, index));
        bytes32 leaf = sha256(abi.encodePacked(uint8(2), call.account, call.nonce, call.payload));
        bytes32 root = Wire.climb(body[end + 68:], leaf, index, header.number(16, 2));
        require(id == entry.id && bundle == entry.ref && root == header.word(24), "the body is not the entry's");
        verifySignature(call.account, abi.encodePacked(bytes16("tidewater1:tx2"), network, bundle), body[end:end + 64]);
    }

    /// Wire.word for the constructor, whose argument cannot be in calldata.
    function load(bytes memory genesis, uint256 offset) private pure returns (bytes32 word) {
        require(offset + 32 <= genesis.length, "the genesis has the wrong length");
        assembly ("memory-safe") {
            word := mload(add(add(genesis, 32), offset))
        }
    }
}
