// The network's rule for Ed25519 signatures, which has the cofactor. It is slow, and handles only public values.

const P = 2n ** 255n - 19n, ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;
const mod = (value: bigint) => (value % P + P) % P;
const littleEndian = (bytes: Uint8Array) => bytes.reduceRight((sum, byte) => sum << 8n | BigInt(byte), 0n);

/** Joins value with itself so many times, by doubling. */
function repeat<T>(join: (a: T, b: T) => T, neutral: T, value: T, times: bigint): T {
  let result = neutral;
  for (; times > 0n; times >>= 1n, value = join(value, value)) if (times & 1n) result = join(result, value);
  return result;
}

const power = (base: bigint, exponent: bigint) => repeat((a, b) => mod(a * b), 1n, base, exponent);
const D = mod(-121665n * power(121666n, P - 2n));

/** Extended coordinates, as in RFC 8032. */
type Point = [x: bigint, y: bigint, z: bigint, t: bigint];

function add([x1, y1, z1, t1]: Point, [x2, y2, z2, t2]: Point): Point {
  const a = (y1 - x1) * (y2 - x2), b = (y1 + x1) * (y2 + x2), c = mod(2n * D * t1 * t2), d = 2n * z1 * z2;
  const e = b - a, f = d - c, g = d + c, h = b + a;
  return [mod(e * f), mod(g * h), mod(f * g), mod(e * h)];
}

const multiply = (point: Point, by: bigint) => repeat<Point>(add, [0n, 1n, 1n, 0n], point, by);
const hasSmallOrder = (point: Point) => multiply(point, 8n)[0] === 0n;

/** Gives undefined unless the encoding is the canonical one of a point. */
function decode(encoded: bigint): Point | undefined {
  const y = BigInt.asUintN(255, encoded), sign = encoded >> 255n, square = mod((y * y - 1n) * power(D * y * y + 1n, P - 2n));
  let x = power(square, (P + 3n) / 8n);
  if (mod(x * x) !== square) x = mod(x * power(2n, (P - 1n) / 4n));
  if ((x & 1n) !== sign) x = mod(-x);
  return y < P && mod(x * x) === square && (x & 1n) === sign ? [x, y, 1n, mod(x * y)] : undefined;
}

export async function verifyCofactored(key: Uint8Array, signature: Uint8Array, message: Uint8Array): Promise<boolean> {
  const commitment = signature.subarray(0, 32), s = littleEndian(signature.subarray(32));
  const [a, r, base] = [littleEndian(key), littleEndian(commitment), mod(4n * power(5n, P - 2n))].map(decode);
  if (!a || !r || !base || s >= ORDER || hasSmallOrder(a)) return false;
  const k = littleEndian(new Uint8Array(await crypto.subtle.digest("SHA-512", Uint8Array.from([...commitment, ...key, ...message]))));
  return hasSmallOrder(add(add(r, multiply(a, k % ORDER)), multiply(base, ORDER - s)));
}
