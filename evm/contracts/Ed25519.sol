// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Sha512} from "./Sha512.sol";

/// Ed25519 by the signature rule of docs/wire-format.md. Under a stricter rule, an operator could
/// craft votes that count in the network and yet prove nothing here. Unaudited.
library Ed25519 {
    uint256 private constant P = 2 ** 255 - 19;
    uint256 private constant ORDER = 2 ** 252 + 27742317777372353535851937790883648493;
    uint256 private constant D = 0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3;
    uint256 private constant ROOT_OF_MINUS_ONE = 0x2b8324804fc1df0b2b4d00993dfbd7a72f431806ad2fe478c4ee1b274a0ea0b0;
    uint256 private constant BASE_X = 0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a;
    uint256 private constant BASE_Y = 0x6666666666666666666666666666666666666666666666666666666666666658;
    address private constant MODEXP = address(5);

    /// The point (x/z, y/z), with t = xy/z. Every coordinate is below P, so a sum of two cannot overflow.
    struct Point {
        uint256 x;
        uint256 y;
        uint256 z;
        uint256 t;
    }

    /// Reports whether the signature whose halves are r and s is valid.
    function verify(bytes32 key, bytes memory message, bytes32 r, bytes32 s) internal view returns (bool) {
        (bool keyDecodes, Point memory minusKey) = decodeNegated(key);
        (bool rDecodes, Point memory minusR) = decodeNegated(r);
        uint256 scalar = littleEndian(s);
        if (!keyDecodes || !rDecodes || scalar >= ORDER || hasSmallOrder(minusKey)) return false;

        (bytes32 low, bytes32 high) = Sha512.hash(abi.encodePacked(r, key, message));
        uint256 k = addmod(littleEndian(low), mulmod(littleEndian(high), type(uint256).max % ORDER + 1, ORDER), ORDER);
        return hasSmallOrder(sum(combine(scalar, k, minusKey), minusR));
    }

    /// Returns [s]B + [k]a for scalars below 2^254, taking two bits of each at a time.
    function combine(uint256 s, uint256 k, Point memory a) private pure returns (Point memory) {
        unchecked {
            Point[16] memory table; // [i]B + [j]a is at i + 4j
            table[1] = Point(BASE_X, BASE_Y, 1, mulmod(BASE_X, BASE_Y, P));
            table[4] = a;
            for (uint256 i = 2; i < 16; i++) {
                uint256 step = i % 4 == 0 ? 4 : 1;
                if (i != 4) table[i] = sum(table[i - step], table[step]);
            }
            (uint256 x, uint256 y, uint256 z, uint256 t) = (0, 1, 1, 0);
            for (uint256 bit = 254; bit > 0;) {
                bit -= 2;
                (x, y, z, t) = quadruple(x, y, z);
                uint256 digits = ((s >> bit) & 3) | (((k >> bit) & 3) << 2);
                if (digits != 0) (x, y, z, t) = add(x, y, z, t, table[digits]);
            }
            return Point(x, y, z, t);
        }
    }

    function sum(Point memory a, Point memory b) private pure returns (Point memory c) {
        (c.x, c.y, c.z, c.t) = add(a.x, a.y, a.z, a.t, b);
    }

    /// RFC 8032, section 5.1.4. It holds for any two points of the curve.
    function add(uint256 x, uint256 y, uint256 z, uint256 t, Point memory q)
        private
        pure
        returns (uint256, uint256, uint256, uint256)
    {
        unchecked {
            uint256 a = mulmod(y + P - x, q.y + P - q.x, P);
            uint256 b = mulmod(y + x, q.y + q.x, P);
            uint256 c = mulmod(mulmod(t, q.t, P), 2 * D, P);
            uint256 d = mulmod(z + z, q.z, P);
            (uint256 e, uint256 f, uint256 g, uint256 h) = (b + P - a, d + P - c, d + c, b + a);
            return (mulmod(e, f, P), mulmod(g, h, P), mulmod(f, g, P), mulmod(e, h, P));
        }
    }

    /// Doubles twice, by the same section. The first doubling needs no t.
    function quadruple(uint256 x, uint256 y, uint256 z) private pure returns (uint256, uint256, uint256, uint256) {
        unchecked {
            uint256 e = mulmod(x + x, y, P);
            (x, y) = (mulmod(x, x, P), mulmod(y, y, P));
            uint256 g = addmod(y, P - x, P);
            uint256 f = mulmod(z + z, z, P) + P - g;
            (x, y, z) = (mulmod(e, f, P), mulmod(g, x + y, P), mulmod(f, g, P));

            e = mulmod(x + x, y, P);
            (x, y) = (mulmod(x, x, P), mulmod(y, y, P));
            g = addmod(y, P - x, P);
            f = mulmod(z + z, z, P) + P - g;
            return (mulmod(e, f, P), mulmod(g, x + y, P), mulmod(f, g, P), mulmod(e, x + y, P));
        }
    }

    /// Only the points of order 1 and 2 have an x of zero.
    function hasSmallOrder(Point memory a) private pure returns (bool) {
        (uint256 x,,,) = quadruple(a.x, a.y, a.z);
        return x == 0;
    }

    /// Returns minus the encoded point, if the encoding is canonical. RFC 8032, section 5.1.3.
    function decodeNegated(bytes32 encoding) private view returns (bool decodes, Point memory point) {
        uint256 y = littleEndian(encoding);
        uint256 sign = y >> 255;
        y &= 2 ** 255 - 1;
        uint256 u = addmod(mulmod(y, y, P), P - 1, P);
        uint256 v = addmod(mulmod(mulmod(y, y, P), D, P), 1, P);
        uint256 x = mulmod(u, power(mulmod(u, v, P), (P - 5) / 8), P);
        if (mulmod(mulmod(x, x, P), v, P) != u) x = mulmod(x, ROOT_OF_MINUS_ONE, P);
        if (mulmod(mulmod(x, x, P), v, P) != u || y >= P || (x == 0 && sign == 1)) return (false, point);
        if (x % 2 == sign) x = (P - x) % P;
        return (true, Point(x, y, 1, mulmod(x, y, P)));
    }

    function power(uint256 base, uint256 exponent) private view returns (uint256) {
        (bool done, bytes memory result) = MODEXP.staticcall(abi.encode(32, 32, 32, base, exponent, P));
        require(done, "the modexp precompile failed");
        return abi.decode(result, (uint256));
    }

    function littleEndian(bytes32 encoding) private pure returns (uint256 x) {
        unchecked {
            x = uint256(encoding);
            for (uint256 width = 8; width < 256; width *= 2) {
                uint256 everyOther = type(uint256).max / ((1 << width) + 1);
                x = ((x & everyOther) << width) | ((x >> width) & everyOther);
            }
        }
    }
}
