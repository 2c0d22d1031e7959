/** Controls the local cluster in the working directory. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const WAIT_TIMEOUT_MS = 120_000;

interface ClusterFile {
  access_key: string;
  secret_key: string;
  nodes: { pid: number; s3_endpoint: string }[];
}

interface Status {
  health: string;
  live_bytes: number;
  capacity_bytes_written: Record<string, number>;
}

/** Returns the standard output. No argument of `commandLine` may contain a space. */
export async function runCommand(commandLine: string): Promise<string> {
  const [program, ...commandArguments] = commandLine.split(" ");
  return (await promisify(execFile)(program, commandArguments)).stdout;
}

export async function waitUntil(description: string, condition: () => Promise<boolean>): Promise<void> {
  const deadline = Date.now() + WAIT_TIMEOUT_MS;
  while (!(await condition())) {
    assert(Date.now() < deadline, `expected ${description} within ${WAIT_TIMEOUT_MS} ms`);
    await sleep(200);
  }
}

function readClusterFile(): ClusterFile {
  return JSON.parse(readFileSync("cluster/cluster.json", "utf8"));
}

export class Cluster {
  readonly #killedIndexes = new Set<number>();

  /** Creates the cluster or restarts its killed nodes, and exports its credential. */
  async startNodes(): Promise<void> {
    const sizes = "--nodes 7 --shards 4 --chunk-size 64KiB --capacity-size 256MiB --cache-size 16MiB";
    await runCommand(`stripeseal cluster up --dir cluster --detach --volatile-writes --reclaim-time 10s ${sizes}`);
    this.#killedIndexes.clear();
    const file = readClusterFile();
    process.env.AWS_ACCESS_KEY_ID = file.access_key;
    process.env.AWS_SECRET_ACCESS_KEY = file.secret_key;
  }

  killNodes(...indexes: number[]): void {
    for (const index of indexes) {
      process.kill(readClusterFile().nodes[index].pid, "SIGKILL");
      this.#killedIndexes.add(index);
    }
  }

  listLiveEndpoints(): string[] {
    return readClusterFile().nodes.flatMap((node, index) => (this.#killedIndexes.has(index) ? [] : node.s3_endpoint));
  }

  async getStatus(): Promise<Status> {
    return JSON.parse(await runCommand("stripeseal status --dir cluster --json"));
  }
}
