// The proxy variables, read as Go's net/http reads them. The packages for Node each have other rules.
import { BlockList, isIP } from "node:net";
import { domainToASCII } from "node:url";

const variable = (name: string) => [process.env[name], process.env[name.toLowerCase()]].find(Boolean) ?? "";
const familyOf = (ip: string) => (isIP(ip) === 6 ? "ipv6" : "ipv4");

/** `range` is an IP address or a CIDR range. Anything else holds nothing. */
function inRange(ip: string, range: string): boolean {
  const [, network = "", prefix] = /^([^/]+)(?:\/(\d+))?$/.exec(range) ?? [];
  const width = isIP(network) === 6 ? 128 : 32, bits = Number(prefix ?? width), list = new BlockList();
  if (!isIP(ip) || isIP(ip) !== isIP(network) || bits > width) return false;
  list.addSubnet(network, bits, familyOf(network));
  return list.check(ip, familyOf(ip));
}

/** Reports whether one item of NO_PROXY covers a host and port. */
function exempts(item: string, host: string, port: string): boolean {
  if (item === "*") return true;
  const [, name = item, onlyPort = port] = /^\[(.+)\]:(\d+)$/.exec(item) ?? /^([^:]+):(\d+)$/.exec(item) ?? [];
  if (!name || onlyPort !== port) return false;
  if (isIP(host)) return inRange(host, name);
  const parent = name.replace(/^\*?\./, ""), domain = domainToASCII(parent) || parent;
  return host.endsWith(`.${domain}`) || (parent === name && host === domain);
}

/** Returns the proxy that HTTPS_PROXY, HTTP_PROXY and NO_PROXY name for a URL, if any. */
export function proxyFor({ protocol, hostname, port }: URL): string | undefined {
  const [name, usualPort] = protocol === "https:" ? ["HTTPS_PROXY", "443"] : ["HTTP_PROXY", "80"];
  const proxy = variable(name), host = hostname.replace(/^\[|\]$/g, "");
  const exempt = ["127.0.0.0/8", "::1", ...variable("NO_PROXY").toLowerCase().split(",")];
  if (!proxy || host === "localhost" || exempt.some((item) => exempts(item.trim(), host, port || usualPort))) return undefined;
  return proxy.includes("://") ? proxy : `http://${proxy}`;
}
