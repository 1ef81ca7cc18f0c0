"""Presigned SigV4 URLs for the S3Client of harness.py."""

import hashlib
import hmac
import time

from lib.harness import quote


def presign_url(client, method, path):
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    uri = "/" + quote(path, "/")
    query = (
        f"X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={quote(f'{client.access_key}/{scope}')}"
        f"&X-Amz-Date={timestamp}&X-Amz-Expires=3600&X-Amz-SignedHeaders=host"
    )
    canonical = "\n".join([method, uri, query, f"host:{client.host}", "", "host", "UNSIGNED-PAYLOAD"])
    key = ("AWS4" + client.secret_key).encode()
    for part in scope.split("/"):
        key = hmac.digest(key, part.encode(), "sha256")
    message = "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(canonical.encode()).hexdigest()])
    return f"http://{client.host}{uri}?{query}&X-Amz-Signature={hmac.digest(key, message.encode(), 'sha256').hex()}"
