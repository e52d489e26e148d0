// These tests use a fake node, for the responses that a healthy cluster does not give.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import { type AddressInfo, connect, createServer as createTcpServer, type Server, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { Operation, Outcome, StoreService } from "./generated/edgechase/v1/store_pb.js";
import { Session } from "./session.js";
import { runTransaction, Transaction } from "./transaction.js";

const IDENTITY = { clusterId: "original", clusterHistory: 7n };
const TXN_ID = "000000010000000000000002";

async function listenOnLoopback(context: TestContext, server: Server): Promise<number> {
  server.on("connection", (socket: Socket) => {
    socket.on("error", () => {});
    context.after(() => socket.destroy());
  });
  context.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

/** Grants every lock with node.value, and answers every commit with node.commitOutcome. */
async function startFakeNode(context: TestContext) {
  const node = { port: 0, value: Buffer.of(), commitOutcome: Outcome.COMMITTED, draining: false, lookupIdentity: IDENTITY };
  const handler = connectNodeAdapter({
    routes: (router) =>
      router.service(StoreService, {
        async *session(requests) {
          for await (const { calls } of requests) {
            const replies = calls.map(({ handle, operation }) => ({
              handle,
              txnId: TXN_ID,
              rows: [{ exists: true, value: node.value }],
              outcome: operation === Operation.COMMIT ? node.commitOutcome : Outcome.UNSPECIFIED,
            }));
            yield { replies, draining: node.draining, placement: calls.length > 0 ? undefined : IDENTITY };
          }
        },
        getOutcome: () => ({ outcome: Outcome.LOCK_LOST, ...node.lookupIdentity }),
      }),
  });
  node.port = await listenOnLoopback(context, createServer(handler));
  return node;
}

function openSession(context: TestContext, port: number): Session {
  const session = new Session(`127.0.0.1:${port}`);
  context.after(() => session.close());
  return session;
}

async function beginWrite(session: Session): Promise<Transaction> {
  const transaction = new Transaction(session);
  await transaction.getForUpdate("balance");
  transaction.put("balance", "1");
  return transaction;
}

await test("only the transaction's own cluster and history can deny its commit", async (context) => {
  const node = await startFakeNode(context);
  node.commitOutcome = Outcome.UNKNOWN;
  const session = openSession(context, node.port);
  await assert.rejects((await beginWrite(session)).commit(), { outcome: Outcome.LOCK_LOST });
  for (const difference of [{ clusterId: "other" }, { clusterHistory: 8n }, { clusterHistory: 0n }]) {
    node.lookupIdentity = { ...IDENTITY, ...difference };
    await assert.rejects((await beginWrite(session)).commit(), { outcome: Outcome.UNKNOWN });
  }
});

await test("an unknown outcome names the commit, which can be looked up later", async (context) => {
  const node = await startFakeNode(context);
  node.commitOutcome = Outcome.UNKNOWN;
  node.lookupIdentity = { ...IDENTITY, clusterId: "other" };
  const session = openSession(context, node.port);
  const transaction = await beginWrite(session);
  await assert.rejects(transaction.commit(), { txnId: TXN_ID, firstWriteKey: "balance", message: new RegExp(TXN_ID) });
  node.lookupIdentity = IDENTITY;
  assert.equal(await session.lookUpOutcome(TXN_ID, "balance"), Outcome.LOCK_LOST);
});

await test("a node that is silent during a commit gives an unknown outcome", async (context) => {
  const node = await startFakeNode(context);
  let isSilent = false;
  const proxy = createTcpServer((socket) => {
    if (isSilent) {
      socket.destroy();
      return;
    }
    const upstream = connect(node.port, "127.0.0.1").on("error", () => {});
    socket.pipe(upstream).on("data", (data: Buffer) => isSilent || socket.write(data));
  });
  const session = openSession(context, await listenOnLoopback(context, proxy));
  const transaction = await beginWrite(session);
  isSilent = true;
  await assert.rejects(transaction.commit(), { outcome: Outcome.UNKNOWN });
  await sleep(100); // The connection emits its error after the stream has failed.
  assert.match(session.failure ?? "", /PING timed out/);
});

await test("a draining node gets no new transaction, and the open ones finish", async (context) => {
  const node = await startFakeNode(context);
  const session = openSession(context, node.port);
  node.draining = true;
  const transaction = await beginWrite(session);
  await assert.rejects(beginWrite(session), { outcome: Outcome.UNAVAILABLE });
  assert.match(session.failure ?? "", /draining/);
  await transaction.commit();
});

await test("bytes and strings are never replaced", async (context) => {
  const node = await startFakeNode(context);
  const session = openSession(context, node.port);
  const readRow = (key: string) => runTransaction(session, {}, (transaction) => transaction.get(key));
  node.value = Buffer.from("\ufeffM\u00fcller\ufffd");
  assert.equal(await readRow("customer"), "\ufeffM\u00fcller\ufffd");
  await assert.rejects(readRow("\ud800"), /lone surrogate/);
  assert.throws(() => new Transaction(session).put("\ud800", "1"), /lone surrogate/);
  assert.throws(() => new Transaction(session).put("customer", "\ud800"), /lone surrogate/);
  node.value = Buffer.from("M\u00fcller", "latin1");
  await assert.rejects(readRow("customer"), /"customer" is not UTF-8/);
});

await test("an attempt that has lost its stream is not retried, because that may hide a cancel", async (context) => {
  const node = await startFakeNode(context);
  for (const hasSecondLock of [false, true]) {
    const session = openSession(context, node.port);
    let attemptCount = 0;
    const closeAfterGrant = async (transaction: Transaction) => {
      attemptCount++;
      await transaction.getForUpdate("balance");
      transaction.put("balance", "1");
      session.close();
      if (hasSecondLock) {
        await transaction.get("other");
      }
    };
    await assert.rejects(runTransaction(session, {}, closeAfterGrant), { outcome: hasSecondLock ? Outcome.UNAVAILABLE : Outcome.LOCK_LOST });
    assert.equal(attemptCount, 1);
  }
});

await test("a fault after the idle timeout is a cancel", async (context) => {
  const node = await startFakeNode(context);
  node.commitOutcome = Outcome.LOCK_LOST;
  for (const [idleTimeoutUs, outcome] of [[1000n, Outcome.CANCELED], [3_600_000_000n, Outcome.LOCK_LOST]] as const) {
    for (const losesStream of [false, true]) {
      const session = openSession(context, node.port);
      const transaction = new Transaction(session, { idleTimeoutUs });
      await transaction.getForUpdate("balance");
      transaction.put("balance", "1");
      await sleep(10);
      if (losesStream) {
        session.close();
      }
      await assert.rejects(transaction.commit(), { outcome });
    }
  }
});
