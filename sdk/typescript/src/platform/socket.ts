/** The part of a WebSocket that the client uses. */
export interface Socket {
  readonly bufferedAmount: number;
  send(frame: Uint8Array<ArrayBuffer>): void;
  /** Ends the connection without waiting for the other side. */
  close(): void;
}

export interface SocketEvents {
  /** A text message comes as an empty one, which no decoder accepts. */
  message(frame: Uint8Array): void;
  closed(cause: string): void;
}

/** The start of an HTTP answer. */
export interface Answer {
  status: number;
  location: string | undefined;
  body: AsyncIterable<Uint8Array>;
}

/** All that a browser tells of a connection that did not open. */
export const UNEXPLAINED = "the browser could not connect, and says why only in its console";

export function closedWith(code: number, reason: string): string {
  return `the connection closed with code ${code}${reason && `: ${JSON.stringify(reason)}`}`;
}

/** The size of the largest frame that a node may send. */
export const MAX_NODE_FRAME = (4 << 20) + (64 << 10);
