// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// SHA-512 of FIPS 180-4, which the EVM lacks. Unaudited.
library Sha512 {
    bytes private constant ROUND_CONSTANTS =
        hex"428a2f98d728ae22_7137449123ef65cd_b5c0fbcfec4d3b2f_e9b5dba58189dbbc_3956c25bf348b538"
        hex"59f111f1b605d019_923f82a4af194f9b_ab1c5ed5da6d8118_d807aa98a3030242_12835b0145706fbe"
        hex"243185be4ee4b28c_550c7dc3d5ffb4e2_72be5d74f27b896f_80deb1fe3b1696b1_9bdc06a725c71235"
        hex"c19bf174cf692694_e49b69c19ef14ad2_efbe4786384f25e3_0fc19dc68b8cd5b5_240ca1cc77ac9c65"
        hex"2de92c6f592b0275_4a7484aa6ea6e483_5cb0a9dcbd41fbd4_76f988da831153b5_983e5152ee66dfab"
        hex"a831c66d2db43210_b00327c898fb213f_bf597fc7beef0ee4_c6e00bf33da88fc2_d5a79147930aa725"
        hex"06ca6351e003826f_142929670a0e6e70_27b70a8546d22ffc_2e1b21385c26c926_4d2c6dfc5ac42aed"
        hex"53380d139d95b3df_650a73548baf63de_766a0abb3c77b2a8_81c2c92e47edaee6_92722c851482353b"
        hex"a2bfe8a14cf10364_a81a664bbc423001_c24b8b70d0f89791_c76c51a30654be30_d192e819d6ef5218"
        hex"d69906245565a910_f40e35855771202a_106aa07032bbd1b8_19a4c116b8d2d0c8_1e376c085141ab53"
        hex"2748774cdf8eeb99_34b0bcb5e19b48a8_391c0cb3c5c95a63_4ed8aa4ae3418acb_5b9cca4f7763e373"
        hex"682e6ff3d6b2b8a3_748f82ee5defb2fc_78a5636f43172f60_84c87814a1f0ab72_8cc702081a6439ec"
        hex"90befffa23631e28_a4506cebde82bde9_bef9a3f7b2c67915_c67178f2e372532b_ca273eceea26619c"
        hex"d186b8c721c0c207_eada7dd6cde0eb1e_f57d4f7fee6ed178_06f067aa72176fba_0a637dc5a2c898a6"
        hex"113f9804bef90dae_1b710b35131c471b_28db77f523047d84_32caab7b40c72493_3c9ebe0a15c9bebc"
        hex"431d67c49c100d4c_4cc5d4becb3e42b6_597f299cfc657e2a_5fcb6fab3ad6faec_6c44198c4a475817";

    /// Returns the digest's first and last 32 bytes.
    function hash(bytes memory message) internal pure returns (bytes32 first, bytes32 last) {
        bytes memory zeros = new bytes((239 - message.length % 128) % 128);
        bytes memory padded = abi.encodePacked(message, uint8(0x80), zeros, uint128(message.length * 8));
        bytes memory constants = ROUND_CONSTANTS;
        first = 0x6a09e667f3bcc908_bb67ae8584caa73b_3c6ef372fe94f82b_a54ff53a5f1d36f1;
        last = 0x510e527fade682d1_9b05688c2b3e6c1f_1f83d9abfb41bd6b_5be0cd19137e2179;
        assembly ("memory-safe") {
            // A 64-bit word that is written twice rotates by a shift.
            function twice(word) -> both {
                both := or(word, shl(64, word))
            }
            // Adds four words to four, with no carry between them.
            function addWords(x, y) -> sum {
                let even := 0xffffffffffffffff0000000000000000ffffffffffffffff
                sum := and(add(and(x, even), and(y, even)), even)
                sum := or(sum, and(add(and(x, not(even)), and(y, not(even))), not(even)))
            }
            // Expands a block to 80 words, each in 32 bytes of memory.
            function expand(words, from) {
                for { let i := 0 } lt(i, 16) { i := add(i, 1) } {
                    mstore(add(words, shl(5, i)), shr(192, mload(add(from, shl(3, i)))))
                }
                for { let p := add(words, 512) } lt(p, add(words, 2560)) { p := add(p, 32) } {
                    let w := twice(mload(sub(p, 480)))
                    let sum := add(mload(sub(p, 512)), xor(xor(shr(1, w), shr(8, w)), shr(71, w)))
                    w := twice(mload(sub(p, 64)))
                    sum := add(add(sum, mload(sub(p, 224))), xor(xor(shr(19, w), shr(61, w)), shr(70, w)))
                    mstore(p, and(sum, 0xffffffffffffffff))
                }
            }
            // Only the low 64 bits of each sum count: shl(192) drops the rest.
            function round(abcd, efgh, t) -> nextAbcd, nextEfgh {
                let e := twice(shr(192, efgh))
                t := add(add(t, efgh), xor(xor(shr(14, e), shr(18, e)), shr(41, e)))
                t := add(t, xor(shr(64, efgh), and(e, xor(shr(128, efgh), shr(64, efgh)))))
                nextEfgh := or(shr(64, efgh), shl(192, add(abcd, t)))
                let a := twice(shr(192, abcd))
                t := add(t, xor(xor(shr(28, a), shr(34, a)), shr(39, a)))
                t := add(t, or(and(a, shr(128, abcd)), and(shr(64, abcd), or(a, shr(128, abcd)))))
                nextAbcd := or(shr(64, abcd), shl(192, t))
            }

            for { let done := 0 } lt(done, mload(padded)) { done := add(done, 128) } {
                let words := mload(0x40)
                expand(words, add(add(padded, 32), done))
                let abcd := first
                let efgh := last
                for { let i := 0 } lt(i, 640) { i := add(i, 8) } {
                    let k := shr(192, mload(add(add(constants, 32), i)))
                    abcd, efgh := round(abcd, efgh, add(k, mload(add(words, shl(2, i)))))
                }
                first := addWords(first, abcd)
                last := addWords(last, efgh)
            }
        }
    }
}
