// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// The fields, hashes and trees of docs/wire-format.md. Unaudited.
library Wire {
    function field(bytes calldata data, uint256 offset, uint256 size) internal pure returns (bytes calldata) {
        require(offset + size <= data.length, "the input is cut short");
        return data[offset:offset + size];
    }

    function word(bytes calldata data, uint256 offset) internal pure returns (bytes32) {
        return bytes32(field(data, offset, 32));
    }

    /// Reads a big-endian number of up to 8 bytes.
    function number(bytes calldata data, uint256 offset, uint256 size) internal pure returns (uint64) {
        return uint64(bytes8(field(data, offset, size))) >> (64 - 8 * size);
    }

    /// Returns the offset that follows a text.
    function skipText(bytes calldata data, uint256 offset) internal pure returns (uint256) {
        return offset + 4 + number(data, offset, 4);
    }

    function endsAt(bytes calldata data, uint256 size) internal pure {
        require(field(data, 0, size).length == data.length, "bytes follow the last field");
    }

    /// Returns an ID or a ref: an expiry, and the start of a hash.
    function name(bytes6 expiry, bytes memory input) internal pure returns (bytes32) {
        return bytes32(expiry) | (sha256(input) >> 48);
    }

    /// Returns the root to which an RFC 6962 audit path leads, from one of `size` leaves.
    function climb(bytes calldata path, bytes32 hash, uint256 index, uint256 size) internal pure returns (bytes32) {
        require(index < size, "the leaf is outside the tree");
        uint256 used = 0;
        for (uint256 last = size - 1; last > 0; (index, last) = (index / 2, last / 2)) {
            if (index % 2 == 0 && index == last) continue; // it has no sibling at this level
            (bytes32 left, bytes32 right) = (hash, word(path, used));
            if (index % 2 == 1) (left, right) = (right, left);
            hash = sha256(abi.encodePacked(uint8(1), left, right));
            used += 32;
        }
        endsAt(path, used);
        return hash;
    }
}
