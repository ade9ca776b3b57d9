import * as json from "./json.js";

/** Where a node is. A user name and password are kept apart from `url`, so that no error or status can show them. */
export class Address {
  /** Empty for an operator whose URL is unusable. */
  readonly url: string = "";
  readonly #login: string = "";

  /** An error shows `name` instead of `text`, because any part of a bad URL could be the password. */
  constructor(text: string | null, name: string) {
    if (text === null) return;
    if (!/^https?:\/\/[^/]/i.test(text) || !URL.canParse(text)) json.refuse(name, "an http or https URL");
    const url = new URL(text);
    if (url.username || url.password) {
      this.#login = `${url.username}:${url.password}`;
      url.username = url.password = "";
    }
    text = url.href;
    // A bare / ? or # in a password ends the host early, and leaves the password in the rest.
    if (text.includes("@")) json.refuse(name, "a URL in which the password, and any @ after the host, is percent-encoded");
    if (/[?#]/.test(text)) json.refuse(name, "a URL with no query or fragment");
    this.url = text.replace(/\/+$/, "");
  }

  /** Reads a committee's URL. One that is unusable leads nowhere, so that one operator cannot stop a client. */
  static ofOperator(text: string): Address {
    try {
      return new Address(text, "client_url");
    } catch {
      return new Address(null, "client_url");
    }
  }

  /**
   * Reads the URL of another door of this node. Returns undefined for URLs that a liar could abuse: plain HTTP if this
   * address is HTTPS, or a host that is more private than this one.
   */
  sibling(text: string): Address | undefined {
    if (!/^https?:\/\/[^/@?#][^@?#]*$/.test(text) || !URL.canParse(text)) return undefined;
    const door = new URL(text), home = new URL(this.url);
    return (door.protocol === "https:" || home.protocol === "http:") && reach(door) >= reach(home) ? new Address(text, "a door") : undefined;
  }

  get headers(): Record<string, string> {
    const login = this.#login.replace(/%([0-9a-f]{2})/gi, (_, hex: string) => String.fromCharCode(parseInt(hex, 16)));
    return login ? { authorization: `Basic ${btoa(login)}` } : {};
  }

  /** The stream's URL. Only a browser needs the login in it, as its WebSocket takes no headers. */
  streamUrl(options: { login: boolean; settled?: boolean }): string {
    const login = options.login && this.#login ? `${this.#login}@` : "";
    return `${this.url.replace(/^http(s?):\/\//, (_, secure: string) => `ws${secure}://${login}`)}/v1/stream?quiet=1&never=1${options.settled ? "&settled=1" : ""}`;
  }
}

/**
 * Grades a host from 0, which is this machine or its link, to 2, which is public. `URL` has already normalised any IP
 * address.
 */
export function reach({ hostname }: URL): number {
  if (/^(localhost\.?|(0|127|169\.254)(\.\d+)+|\[(::|fe[89ab].:).*)$/.test(hostname)) return 0;
  return /^((10|192\.168|172\.(1[6-9]|2\d|3[01]))(\.\d+)+|\[f[cd]..:.*)$/.test(hostname) ? 1 : 2;
}
