// Checks the default behaviour of the AWS SDK for JavaScript against the endpoint in AWS_ENDPOINT_URL.
// Usage: node check_javascript.js BUCKET SECOND_BUCKET

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { Readable } from "node:stream";

import { GetObjectCommand, PutObjectCommand, S3, UploadPartCommand, paginateListObjectsV2 } from "@aws-sdk/client-s3";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";

const [bucket, secondBucket] = process.argv.slice(2);
const s3 = new S3();
const minimumPart = randomBytes(5 << 20);

/**
 * @param {{Bucket: string, Key: string}} target
 * @param {Buffer} expected
 */
async function requireContent(target, expected) {
  const response = await s3.getObject(target);
  assert.ok(response.Body && expected.equals(await response.Body.transformToByteArray()), `content of ${target.Key}`);
  return response;
}

/**
 * @param {string} url
 * @param {string} body
 */
async function putToURL(url, body) {
  const response = await fetch(url, { method: "PUT", body });
  assert.equal(response.status, 200, await response.text());
  return response;
}

async function checkObjects() {
  const target = { Bucket: bucket, Key: "a b+c/déjà & <vu>" };
  // A stream is sent in aws-chunked encoding, with its checksum in the trailer.
  await s3.putObject({ ...target, Body: Readable.from([minimumPart]), ContentLength: minimumPart.length, Metadata: { note: "a\tb" } });
  const response = await requireContent(target, minimumPart);
  assert.deepEqual(response.Metadata, { note: "a\tb" });
  assert.ok(response.$metadata.requestId);
  await assert.rejects(s3.putObject({ ...target, Body: "other", IfNoneMatch: "*" }), { name: "PreconditionFailed" });

  const copy = { Bucket: secondBucket, Key: "copy" };
  await s3.copyObject({ ...copy, CopySource: encodeURIComponent(`${bucket}/${target.Key}`) });
  await requireContent(copy, minimumPart);
  await s3.deleteObject(target);
  await assert.rejects(s3.getObject(target), { name: "NoSuchKey" });
}

async function checkListings() {
  const keys = ["keys/<&>", "keys/a b+c", "keys/é"];
  await Promise.all(keys.map((Key) => s3.putObject({ Bucket: bucket, Key, Body: "" })));
  const listed = [];
  for await (const page of paginateListObjectsV2({ client: s3, pageSize: 2 }, { Bucket: bucket, Prefix: "keys/" })) {
    listed.push(...(page.Contents ?? []).map((object) => object.Key));
  }
  assert.deepEqual(listed, keys);
  await s3.deleteObjects({ Bucket: bucket, Delete: { Objects: keys.map((Key) => ({ Key })) } });
  assert.equal((await s3.listObjectsV2({ Bucket: bucket, Prefix: "keys/" })).KeyCount, 0);
}

async function checkPresignedURLs() {
  const target = { Bucket: bucket, Key: "presigned a+b" };
  await putToURL(await getSignedUrl(s3, new PutObjectCommand(target)), "content");
  await requireContent(target, Buffer.from("content"));
  const response = await fetch(await getSignedUrl(s3, new GetObjectCommand(target)));
  assert.equal(await response.text(), "content");
}

async function checkMultipartUpload() {
  const target = { Bucket: bucket, Key: "multipart" };
  const upload = { ...target, UploadId: (await s3.createMultipartUpload(target)).UploadId };
  const first = await s3.uploadPart({ ...upload, PartNumber: 1, Body: minimumPart });
  const second = await putToURL(await getSignedUrl(s3, new UploadPartCommand({ ...upload, PartNumber: 2 })), "end");
  const parts = [first.ETag, second.headers.get("ETag") ?? ""].map((ETag, index) => ({ ETag, PartNumber: index + 1 }));
  await s3.completeMultipartUpload({ ...upload, MultipartUpload: { Parts: parts } });
  await requireContent(target, Buffer.concat([minimumPart, Buffer.from("end")]));
}

await checkObjects();
await checkListings();
await checkPresignedURLs();
await checkMultipartUpload();
