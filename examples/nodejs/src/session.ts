import { readFileSync } from "node:fs";
import { join } from "node:path";
import { PassThrough } from "node:stream";
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { type Client, createClient } from "@connectrpc/connect";
import { createGrpcTransport, Http2SessionManager } from "@connectrpc/connect-node";
import {
  type Call,
  CallSchema,
  Operation,
  Outcome,
  type Placement,
  type Reply,
  ReplySchema,
  StoreService,
} from "./generated/edgechase/v1/store_pb.js";
import { encodeText } from "./text.js";

/** A name in the certificate of every node. */
const SERVER_NAME = "node.edgechase.internal";
/** A batch of several calls stays within this size, because a message over 16 MiB ends the stream. */
const MAX_BATCH_BYTES = 64 * 1024;
/** The limit of a message, less the tag and length of its only call. */
const MAX_CALL_BYTES = 16 * 1024 * 1024 - 5;

export type CallFields = Omit<MessageInitShape<typeof CallSchema>, "$typeName" | "$unknown">;

function loadTlsOptions(certificateDirectory: string) {
  const readFile = (name: string) => readFileSync(join(certificateDirectory, name));
  return { ca: readFile("ca.crt"), cert: readFile("client.crt"), key: readFile("client.key"), servername: SERVER_NAME };
}

/** Returns the encoded size of call. It throws if a field cannot be encoded, or the call exceeds MAX_CALL_BYTES. */
function measureCall(call: Call): number {
  const byteCount = toBinary(CallSchema, call).length;
  if (byteCount > MAX_CALL_BYTES) {
    throw new RangeError(`the call has ${byteCount} bytes, expected at most ${MAX_CALL_BYTES}`);
  }
  return byteCount;
}

/**
 * Http2SessionManager removes its listeners from a destroyed connection when the next request replaces that.
 * The connection emits "error" afterwards, which ends the process unless it has a listener.
 */
class GuardedSessionManager extends Http2SessionManager {
  override async request(...parameters: Parameters<Http2SessionManager["request"]>) {
    const stream = await super.request(...parameters);
    stream.session?.off("error", ignoreError).on("error", ignoreError);
    return stream;
  }
}

/** The requests of a failed connection report its error. */
function ignoreError(): void {}

/** One stream to one node, shared by any number of concurrent transactions. */
export class Session {
  readonly service: Client<typeof StoreService>;
  private readonly connection: Http2SessionManager;
  private readonly requests = new PassThrough({ objectMode: true });
  private readonly pending = new Map<bigint, (reply?: Reply) => void>();
  private batch: Call[] = [];
  private batchByteCount = 0;
  private lastHandle = 0n;
  private placement?: Placement;
  private hasEnded = false;
  /** Why no transaction can begin: the stream has ended, or the node is draining and only open ones can finish. */
  failure?: string;

  /** Connects to host:port, with mutual TLS if certificateDirectory is given. */
  constructor(address: string, certificateDirectory?: string) {
    const tls = certificateDirectory ? loadTlsOptions(certificateDirectory) : undefined;
    const baseUrl = `${tls ? "https" : "http"}://${address}`;
    this.connection = new GuardedSessionManager(baseUrl, { pingIntervalMs: 1000, pingTimeoutMs: 5000 }, tls);
    this.service = createClient(StoreService, createGrpcTransport({ baseUrl, sessionManager: this.connection }));
    void this.receiveReplies();
  }

  /** Returns the handle for a new transaction. */
  allocateHandle(): bigint {
    return ++this.lastHandle;
  }

  /** Sends a call and returns its reply, or undefined if the stream ends first or the transaction cannot begin. */
  async runCall(handle: bigint, fields: CallFields): Promise<Reply | undefined> {
    if (this.hasEnded || (this.failure && fields.begin)) {
      return undefined;
    }
    try {
      this.addToBatch(create(CallSchema, { ...fields, handle }));
    } catch (error) {
      // The call would end the stream. End only its transaction, as the node does after an invalid call.
      if (!fields.begin) {
        await this.runCall(handle, { operation: Operation.ROLLBACK });
      }
      return create(ReplySchema, { handle, outcome: Outcome.INVALID_ARGUMENT, detail: String(error) });
    }
    return new Promise((resolve) => this.pending.set(handle, resolve));
  }

  /** Returns COMMITTED, LOCK_LOST or UNKNOWN for a commit of this session. It also works after the stream has ended. */
  async lookUpOutcome(txnId: string, firstWriteKey: string): Promise<Outcome> {
    const request = { txnId, firstWriteKey: encodeText(firstWriteKey, "firstWriteKey") };
    const response = await this.service.getOutcome(request, { timeoutMs: 10_000 }).catch(() => undefined);
    // Another cluster or history at the same address has no record of the commit.
    if (!response || response.clusterId !== this.placement?.clusterId) {
      return Outcome.UNKNOWN;
    }
    const isSameHistory = response.clusterHistory === this.placement.clusterHistory;
    return isSameHistory || response.outcome === Outcome.COMMITTED ? response.outcome : Outcome.UNKNOWN;
  }

  /** Closes the connection, which rolls back the open transactions. */
  close(): void {
    this.connection.abort();
  }

  /** The calls of one event loop iteration share messages. */
  private addToBatch(call: Call): void {
    const byteCount = measureCall(call);
    if (this.batchByteCount + byteCount > MAX_BATCH_BYTES) {
      this.sendBatch();
    }
    this.batchByteCount += byteCount;
    if (this.batch.push(call) === 1) {
      setImmediate(() => this.sendBatch());
    }
  }

  private sendBatch(): void {
    if (this.batch.length === 0) {
      return;
    }
    if (!this.placement?.clusterHistory) {
      this.requests.write({ calls: [] }); // A ping, whose answer names the cluster and its history.
    }
    this.requests.write({ calls: this.batch.splice(0) });
    this.batchByteCount = 0;
  }

  private async receiveReplies(): Promise<void> {
    try {
      for await (const response of this.service.session(this.requests)) {
        this.placement = response.placement ?? this.placement;
        if (response.draining) {
          this.failure = "the node is draining";
        }
        for (const reply of response.replies) {
          this.pending.get(reply.handle)?.(reply);
          this.pending.delete(reply.handle);
        }
      }
      this.failure = "the node ended the stream";
    } catch (error) {
      this.failure = String(error);
    }
    this.hasEnded = true;
    this.pending.forEach((resolve) => resolve());
  }
}
