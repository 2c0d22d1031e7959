import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { readdirSync, readFileSync, statSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { test } from "node:test";
import { NoSuchKey, paginateListObjectsV2, S3 } from "@aws-sdk/client-s3";
import { Cluster, runCommand, waitUntil } from "./cluster.ts";
import { startLossyProxy } from "./lossy_proxy.ts";

const BUCKET = "slides";
const EXPIRING_STUDY = "study-17/";
const CLI_PREFIX = `${EXPIRING_STUDY}cli/`;
const SDK_PREFIX = `${EXPIRING_STUDY}sdk/`;
const RETAINED_STUDY = "study-170/";
const CONCURRENCY = 16;
/** The proxy loses the response to one in this many first attempts. */
const LOSS_INTERVAL = 12;

/** Contents by relative path. */
type Pyramid = Map<string, Buffer>;

function readPyramid(directory: string): Pyramid {
  const paths = readdirSync(directory, { recursive: true, encoding: "utf8" });
  const filePaths = paths.filter((path) => statSync(`${directory}/${path}`).isFile());
  return new Map(filePaths.map((path) => [path, readFileSync(`${directory}/${path}`)]));
}

async function createPyramid(): Promise<Pyramid> {
  await runCommand("mkdir source");
  await runCommand("vips gaussnoise image.v 5000 4000 --sigma 4 --seed 1");
  await runCommand("vips dzsave image.v source/slide");
  return readPyramid("source");
}

function createClient(endpoint: string): S3 {
  return new S3({ endpoint, forcePathStyle: true });
}

async function visitTiles(pyramid: Pyramid, visit: (path: string, content: Buffer) => Promise<unknown>): Promise<void> {
  const entries = pyramid.entries();
  const runWorker = async (): Promise<void> => {
    for (const [path, content] of entries) {
      await visit(path, content);
    }
  };
  await Promise.all(Array.from({ length: CONCURRENCY }, runWorker));
}

async function listPaths(client: S3, prefix: string): Promise<string[]> {
  const pages = paginateListObjectsV2({ client, pageSize: 200 }, { Bucket: BUCKET, Prefix: prefix });
  const entries = (await Array.fromAsync(pages)).flatMap((page) => page.Contents ?? []);
  return entries.map((entry) => String(entry.Key).slice(prefix.length));
}

/** Each put is create-only, so a retry that is taken for a new write fails with 412. */
async function uploadBySDK(client: S3, prefix: string, pyramid: Pyramid): Promise<void> {
  await visitTiles(pyramid, (path, content) =>
    client.putObject({ Bucket: BUCKET, Key: prefix + path, Body: content, IfNoneMatch: "*" }),
  );
}

async function syncByCLI(endpoint: string, source: string, destination: string): Promise<void> {
  await runCommand(`aws s3 sync --only-show-errors --endpoint-url ${endpoint} ${source} ${destination}`);
}

async function assertStored(client: S3, prefix: string, pyramid: Pyramid): Promise<void> {
  assert.deepEqual(await listPaths(client, prefix), [...pyramid.keys()].sort());
  await visitTiles(pyramid, async (path, content) => {
    const { Body } = await client.getObject({ Bucket: BUCKET, Key: prefix + path });
    assert(Body && content.equals(await Body.transformToByteArray()), `${prefix}${path} differs from its file`);
  });
}

async function assertDeleted(client: S3, key: string): Promise<void> {
  await assert.rejects(client.getObject({ Bucket: BUCKET, Key: key }), NoSuchKey, `the deleted tile ${key} exists`);
}

async function assertExpired(cluster: Cluster, pyramid: Pyramid): Promise<void> {
  const clients = cluster.listLiveEndpoints().map(createClient);
  for (const client of clients) {
    assert.deepEqual(await listPaths(client, EXPIRING_STUDY), []);
  }
  for (const prefix of [CLI_PREFIX, SDK_PREFIX]) {
    await visitTiles(pyramid, (path) => assertDeleted(clients[randomInt(clients.length)], prefix + path));
  }
  await assertStored(clients[0], RETAINED_STUDY, pyramid);
}

test("a pyramid survives lost responses and two failures, and stays deleted once it expires", async (context) => {
  const cluster = new Cluster();
  const [pyramid] = await Promise.all([createPyramid(), cluster.startNodes()]);
  const directClient = createClient(cluster.listLiveEndpoints()[6]);
  await directClient.createBucket({ Bucket: BUCKET });

  let attemptCount = 0;
  let lossCount = 0;
  let isUploading = true;
  /** The deletes by another client, by key. Each is acknowledged between a put's lost response and its retry. */
  const interveningDeletes = new Map<string, Promise<unknown>>();
  const proxy = await startLossyProxy({
    chooseEndpoint: (): string => {
      const endpoints = cluster.listLiveEndpoints();
      return endpoints[randomInt(endpoints.length)];
    },
    shouldLoseResponse: async ({ headers, method, url }: IncomingMessage): Promise<boolean> => {
      if (!/attempt=1\b/.test(String(headers["amz-sdk-request"]))) {
        return false;
      }
      // A third of the three uploads is then stored.
      if (++attemptCount === pyramid.size) {
        cluster.killNodes(0, 1);
      }
      if (attemptCount % LOSS_INTERVAL !== 0) {
        return false;
      }
      const key = String(url).split("?")[0].slice(`/${BUCKET}/`.length);
      if (++lossCount % 2 === 0 && isUploading && method === "PUT") {
        interveningDeletes.set(key, directClient.deleteObject({ Bucket: BUCKET, Key: key }));
        await interveningDeletes.get(key);
      }
      return true;
    },
  });
  context.after(() => proxy.server.close().closeAllConnections());
  const lossyClient = createClient(proxy.endpoint);
  const prefixes = [CLI_PREFIX, SDK_PREFIX, RETAINED_STUDY];

  // The CLI needs a second to start, in which the SDK would finish.
  const cliStart = waitUntil("the first puts of the CLI", async () => attemptCount > LOSS_INTERVAL);
  await Promise.all([
    syncByCLI(proxy.endpoint, "source", `s3://${BUCKET}/${CLI_PREFIX}`),
    cliStart.then(() => uploadBySDK(lossyClient, SDK_PREFIX, pyramid)),
    cliStart.then(() => uploadBySDK(lossyClient, RETAINED_STUDY, pyramid)),
  ]);
  isUploading = false;
  assert.equal(cluster.listLiveEndpoints().length, 5);
  await Promise.all(interveningDeletes.values());
  for (const prefix of prefixes) {
    const deletedKeys = [...interveningDeletes.keys()].filter((key) => key.startsWith(prefix));
    assert.notEqual(deletedKeys.length, 0, `no put under ${prefix} was retried after a delete`);
    await Promise.all(deletedKeys.map((key) => assertDeleted(directClient, key)));
  }
  context.diagnostic(`3 x ${pyramid.size} tiles, ${lossCount} lost responses, ${interveningDeletes.size} deletes`);

  await Promise.all(prefixes.map((prefix) => syncByCLI(proxy.endpoint, "source", `s3://${BUCKET}/${prefix}`)));
  await Promise.all([
    syncByCLI(proxy.endpoint, `s3://${BUCKET}/${SDK_PREFIX}`, "download"),
    ...prefixes.map((prefix) => assertStored(lossyClient, prefix, pyramid)),
  ]);
  await runCommand("diff --recursive source download");
  await waitUntil("a seal", async () => (await cluster.getStatus()).capacity_bytes_written.seal > 0);

  await lossyClient.putBucketLifecycleConfiguration({
    Bucket: BUCKET,
    LifecycleConfiguration: {
      Rules: [{ Status: "Enabled", Filter: { Prefix: EXPIRING_STUDY }, Expiration: { Date: new Date("2020-01-01") } }],
    },
  });
  await waitUntil("the expiry of the study", async () => (await listPaths(directClient, EXPIRING_STUDY)).length === 0);
  // The rule would delete a tile again that the restarted nodes have brought back.
  await lossyClient.deleteBucketLifecycle({ Bucket: BUCKET });
  await assertExpired(cluster, pyramid);

  await cluster.startNodes();
  await assertExpired(cluster, pyramid);
  const retainedBytes = Buffer.concat([...pyramid.values()]).length;
  await waitUntil(`health ok with ${retainedBytes} live bytes`, async () => {
    const status = await cluster.getStatus();
    return status.health === "ok" && status.live_bytes === retainedBytes;
  });
  // Some quorums now need the nodes that have missed the expiry.
  cluster.killNodes(2, 3);
  await assertExpired(cluster, pyramid);
});
