/** A load balancer that loses responses. It never sends a request twice, so every retry is the client's own. */

import { once } from "node:events";
import { createServer, type IncomingMessage, request, type Server, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";

interface ProxyOptions {
  chooseEndpoint: () => string;
  /** Called after a gateway has answered with success. If it returns true, the client's connection is reset. */
  shouldLoseResponse: (incoming: IncomingMessage) => Promise<boolean>;
}

async function forwardRequest(
  options: ProxyOptions,
  incoming: IncomingMessage,
  outgoing: ServerResponse,
): Promise<void> {
  const { expect: _, ...headers } = incoming.headers;
  const requestBody = await buffer(incoming);
  const response = await new Promise<IncomingMessage>((resolve, reject) => {
    const target = { method: incoming.method, path: incoming.url, headers };
    request(options.chooseEndpoint(), target, resolve).on("error", reject).end(requestBody);
  });
  const responseBody = await buffer(response);
  const status = Number(response.statusCode);
  if (status < 300 && (await options.shouldLoseResponse(incoming))) {
    incoming.socket.resetAndDestroy();
  } else {
    outgoing.writeHead(status, response.headers).end(responseBody);
  }
}

export async function startLossyProxy(options: ProxyOptions): Promise<{ server: Server; endpoint: string }> {
  const server = createServer((incoming, outgoing) => {
    // The client sees a killed gateway as a broken connection.
    forwardRequest(options, incoming, outgoing).catch(() => incoming.socket.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return { server, endpoint: `http://127.0.0.1:${(server.address() as AddressInfo).port}` };
}
